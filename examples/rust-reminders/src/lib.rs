//! A service that keeps notes, adds one later, and reads another service's.

use meridian::{Context, Message, Outcome, Reply, Request, Ticket};

meridian::serve!(handle);

const MILLISECOND: i64 = 1_000_000;

fn handle(c: &mut Context, message: Message) -> Reply {
    match message {
        Message::Call { method: "note", body } => c.put(body, c.caller_identity().1),
        Message::Call { method: "author", body } => return Ok(c.get(body).expect("there is no such note")),
        Message::Call { method: "list", .. } => return Ok(c.scan("", "").map(|(note, _)| note).collect::<Vec<_>>().join(&b',')),
        // The body is "MILLISECONDS NOTE".
        Message::Call { method: "remind", body } => {
            let (wait, note) = std::str::from_utf8(body)?.split_once(' ').ok_or("give a time and a note")?;
            c.set_timer(note, c.now + i64::from(wait.parse::<u32>()?) * MILLISECOND, "due", note.as_bytes());
        }
        Message::Timer { method: "due", body } => c.put(body, "a timer"),
        Message::Call { method: "forget", body } => {
            c.delete(body);
            c.cancel_timer(std::str::from_utf8(body)?);
        }
        // The body is the other service's address.
        Message::Call { method: "list-of", body } => {
            let Ticket(ticket) = c.defer_until(c.now + 60_000 * MILLISECOND, "late", b"no answer");
            c.call(Request { address: std::str::from_utf8(body)?, method: "list", on_outcome: "listed", context: &ticket.to_le_bytes(), ..Request::default() })?;
        }
        Message::Outcome { method: "listed", context, outcome } => {
            let notes = if let Outcome::Replied(notes) = outcome { notes } else { b"no list" };
            c.reply_to(Ticket(u64::from_le_bytes(context.try_into()?)), notes)?;
        }
        Message::Timeout { method: "late", body, .. } => return Ok(body.to_vec()),
        Message::Migration { method: "welcome" } => c.put("welcome", "an upgrade"),
        _ => return meridian::unknown_method(),
    }
    Ok(Vec::new())
}
