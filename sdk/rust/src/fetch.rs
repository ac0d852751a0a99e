//! Requests to web servers.

use crate::{abi, context::sent, number, Context, Error};

/// A request to a web server. Only its `url` is needed.
#[derive(Default)]
pub struct Fetch<'a> {
    /// GET if it is empty.
    pub method: &'a str,
    /// http or https, to a host that an operator has allowed.
    pub url: &'a str,
    /// They may replace the `Idempotency-Key`, which is otherwise the same for all attempts at this request, and no other's.
    pub headers: &'a [(&'a str, &'a str)],
    /// Further headers, each with the name of the secret that the gateway is to fill in as its value.
    pub secrets: &'a [(&'a str, &'a str)],
    pub body: &'a [u8],
    /// How long a gateway tries, in nanoseconds: 30 s if it is 0, and at most 5 minutes.
    pub timeout: i64,
    /// Keeps the request from being sent again when its connection or its gateway fails. Its outcome is then `Lost`.
    pub at_most_once: bool,
    /// The method of the `Message::Outcome` that follows. Without one the outcome is ignored.
    pub on_outcome: &'a str,
    pub context: &'a [u8],
}

/// All of a server's answer but its body.
pub struct Response {
    pub code: u16,
    /// Their names are in small letters. The values of a repeated one are joined by ", ".
    pub headers: Vec<(String, String)>,
}

impl Response {
    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.iter().find(|(own, _)| own.eq_ignore_ascii_case(name)).map(|(_, value)| value.as_str())
    }
}

impl Context<'_> {
    /// Has a request sent once this handler has succeeded. Its outcome is `Replied` if the server has answered, with any status code,
    /// `Rejected` if nothing was sent, `NoReply` if the response was too large or may not be whole, and `Lost` if it may have reached the server.
    pub fn fetch(&self, r: Fetch) -> Result<(), Error> {
        let milliseconds = ((r.timeout as u64).saturating_add(999_999) / 1_000_000).min(u32::MAX.into()); // a negative one is too long
        let mut head = [r.at_most_once.into(), milliseconds as u32, r.headers.len() as u32].map(u32::to_le_bytes).concat();
        for (first, second) in [(r.method, r.url)].iter().chain(r.headers).chain(r.secrets) {
            for text in [first, second] {
                head.extend((text.len() as u32).to_le_bytes());
                head.extend(text.as_bytes());
            }
        }
        sent(unsafe {
            abi::send_request(
                head.as_ptr(), head.len(), r.body.as_ptr(), r.body.len(),
                r.on_outcome.as_ptr(), r.on_outcome.len(), r.context.as_ptr(), r.context.len(),
            )
        })
    }

    /// The status code and the headers that go with the outcome of a `fetch`, if a response has come.
    pub fn response(&self) -> Option<Response> {
        let head = abi::fetch(|to, room| unsafe { abi::response(to, room) })?;
        let (code, mut rest) = (number(head.get(..4)?) as u16, &head[4..]);
        let mut texts = std::iter::from_fn(|| {
            let text;
            (text, rest) = rest.get(4..)?.split_at(number(&rest[..4]) as usize);
            Some(String::from_utf8_lossy(text).into_owned())
        });
        Some(Response { code, headers: std::iter::from_fn(|| Some((texts.next()?, texts.next()?))).collect() })
    }
}
