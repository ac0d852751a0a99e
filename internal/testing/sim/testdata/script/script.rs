//! The same as service/service.go.

use meridian::{Context, Message, Outcome, Reply, Request, Ticket};
use std::str::from_utf8;

meridian::serve!(handle);

const SECOND: i64 = 1_000_000_000;

fn handle(c: &mut Context, message: Message) -> Reply {
    match message {
        Message::Call { method: "run", body } | Message::Timer { method: "run", body } => run(c, body),
        Message::Call { method: "log", .. } => Ok(log(c)),
        Message::Timeout { method: "run", body, .. } => run(c, body).map(|_| "late".into()),
        Message::Timeout { method: "huge", .. } => Ok(vec![0; (1 << 20) + 1]),
        Message::Outcome { method: "run", context, outcome } => {
            let (status, body) = match outcome {
                Outcome::Replied(body) => (0, body),
                Outcome::Rejected(body) => (1, body),
                Outcome::NoReply => (2, &[][..]),
                Outcome::Lost(body) => (3, body),
            };
            note(c, format!("{status}({})", from_utf8(body)?));
            run(c, context)
        }
        Message::Outcome { method: "pass on", outcome: Outcome::Rejected(why), .. } => Err(from_utf8(why)?.into()),
        _ => meridian::unknown_method(),
    }
}

fn log(c: &Context) -> Vec<u8> {
    c.get("log").unwrap_or_default()
}

fn note(c: &Context, text: impl std::fmt::Display) {
    c.put("log", [log(c), format!("{text} ").into()].concat());
}

fn run(c: &Context, script: &[u8]) -> Reply {
    for step in from_utf8(script)?.split(';') {
        let (head, rest) = step.split_once(':').unwrap_or((step, ""));
        let words: Vec<_> = head.split_whitespace().chain([""; 3]).collect();
        let later = rest.replace(',', ";").replace('/', ",").into_bytes();
        let (name, n, m) = (words[1], words[1].parse().unwrap_or(0usize), words[2].parse().unwrap_or(0i64));
        let at = c.now + m * SECOND;
        let request = Request { address: c.address, on_outcome: "run", ..Request::default() };
        match words[0] {
            "note" => note(c, name),
            "fail" => return Err("€".repeat(n).into()),
            "put" => {
                let value = vec![0; m as usize];
                (0..n).for_each(|i| c.put(i.to_string(), &value))
            }
            "delete" => (0..n).for_each(|i| c.delete(i.to_string())),
            "get" => note(c, (0..n).map(|i| c.get(i.to_string()).unwrap().len()).sum::<usize>()),
            "scan" => note(c, c.scan("", "a").map(|(_, value)| value.len()).sum::<usize>()),
            "timer" => c.set_timer(name, at, "run", &later),
            "again" if log(c).len() < m as usize => c.set_timer(name, 0, "run", script),
            "timers" => (n..m as usize).for_each(|i| c.set_timer(&i.to_string(), c.now + 3600 * SECOND, "run", &[])),
            "cancel" => (0..n).for_each(|i| c.cancel_timer(&i.to_string())),
            "call" => c.call(Request { method: name, body: &later, ..request })?,
            "ask" => c.call(Request { method: "run", body: format!("until run {m}").as_bytes(), context: &later, ..request })?,
            "send" => {
                let body = vec![0; m as usize];
                (0..n).try_for_each(|_| c.call(Request { method: "log", body: &body, on_outcome: "", ..request }))?
            }
            "defer" => c.put("ticket", c.defer().0.to_string()),
            "until" => _ = c.defer_until(at, name, &later),
            "reply" => c.reply_to(Ticket(from_utf8(&c.get("ticket").unwrap())?.parse()?), name.as_bytes())?,
            _ => {}
        }
    }
    Ok("done".into())
}
