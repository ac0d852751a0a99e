use meridian::{Context, Message, Reply};

meridian::serve!(handle);

fn handle(c: &mut Context, m: Message) -> Reply {
    match m {
        Message::Call { method: "set", body } => c.put("text", body),
        Message::Call { method: "destroy", .. } => c.destroy(),
        _ => {}
    }
    Ok([c.key().as_bytes(), b":", &c.get("text").unwrap_or_default()].concat())
}
