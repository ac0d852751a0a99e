use meridian::{Context, Message, Reply};

meridian::serve!(handle, queries = query);

fn handle(c: &mut Context, m: Message) -> Reply {
    match m {
        Message::Call { method: "set", body } => c.put("text", body),
        _ => return meridian::unknown_method(),
    }
    Ok(vec![])
}

fn query(c: &mut Context, method: &str, _body: &[u8]) -> Reply {
    match method {
        "get" => Ok(c.get("text").unwrap_or_default()),
        "fail" => Err("as asked".into()),
        _ => meridian::unknown_method(),
    }
}
