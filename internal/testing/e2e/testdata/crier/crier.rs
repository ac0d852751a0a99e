use meridian::{Context, Message, Reply};

meridian::serve!(handle);

fn handle(c: &mut Context, m: Message) -> Reply {
    match m {
        Message::Call { method: "say", body } => c.publish("news", body)?,
        _ => return meridian::unknown_method(),
    }
    Ok(vec![])
}
