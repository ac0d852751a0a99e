use meridian::{Context, Fetch, Message, Outcome, Reply, Ticket};

meridian::serve!(handle);

fn handle(c: &mut Context, m: Message) -> Reply {
    match m {
        Message::Call { method: "wait", body } => c.fetch(Fetch {
            method: "POST", url: std::str::from_utf8(body)?, body: b"rust", at_most_once: true, timeout: 60_000_000_000,
            headers: &[("Plain", "text")], secrets: &[("Authorization", "key")], on_outcome: "waited", context: &c.defer().0.to_le_bytes(),
        })?,
        Message::Outcome { context, outcome: Outcome::Replied(body) | Outcome::Rejected(body), .. } => {
            let head = c.response().map_or("none".into(), |r| format!("{} {}", r.code, r.header("Note").unwrap_or_default()));
            c.reply_to(Ticket(u64::from_le_bytes(context.try_into()?)), &[head.as_bytes(), b" ", body].concat())?
        }
        _ => return meridian::unknown_method(),
    }
    Ok(vec![])
}
