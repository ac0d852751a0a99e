//! The host's functions, as docs/abi.md defines them. A pointer and the size after it are one value.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

#[link(wasm_import_module = "meridian1")]
extern "C" {
    pub fn read_message(to: *mut u8);
    pub fn caller(to: *mut u8, room: usize) -> isize;
    pub fn reject(reason: *const u8, _: usize);
    pub fn get(key: *const u8, _: usize, to: *mut u8, room: usize) -> isize;
    pub fn put(key: *const u8, _: usize, value: *const u8, _: usize);
    pub fn delete(key: *const u8, _: usize);
    pub fn next(from: *const u8, _: usize, end: *const u8, _: usize, to: *mut u8, room: usize) -> isize;
    pub fn call_by(
        address: *const u8, _: usize, method: *const u8, _: usize, body: *const u8, _: usize,
        on_outcome: *const u8, _: usize, context: *const u8, _: usize, deadline: i64,
    ) -> u32;
    pub fn defer() -> u64;
    pub fn defer_until(at: i64, method: *const u8, _: usize, body: *const u8, _: usize) -> u64;
    pub fn reply_to(ticket: u64, body: *const u8, _: usize) -> u32;
    pub fn set_timer(name: *const u8, _: usize, at: i64, method: *const u8, _: usize, body: *const u8, _: usize);
    pub fn cancel_timer(name: *const u8, _: usize);
    pub fn destroy();
    pub fn publish(topic: *const u8, _: usize, body: *const u8, _: usize) -> u32;
    #[link_name = "fetch"]
    pub fn send_request(head: *const u8, _: usize, body: *const u8, _: usize, on_outcome: *const u8, _: usize, context: *const u8, _: usize) -> u32;
    pub fn response(to: *mut u8, room: usize) -> isize;
}

#[link(wasm_import_module = "wasi_snapshot_preview1")]
extern "C" {
    fn fd_write(file: u32, spans: *const [usize; 2], count: usize, written: *mut usize) -> u32;
}

/// Writes to standard output (1) or standard error (2).
pub fn write(file: u32, text: &str) {
    unsafe { fd_write(file, &[text.as_ptr() as usize, text.len()], 1, &mut 0) };
}

/// Calls an import that returns a size, or -1, and writes only if it has room.
/// Each call is paid in full. So once something has not fitted, the rest of the handler offers more room.
pub fn fetch(import: impl Fn(*mut u8, usize) -> isize) -> Option<Vec<u8>> {
    const LEAST_ROOM: usize = 1 << 10;
    const MOST_ROOM: usize = 64 << 10;
    static ROOM: AtomicUsize = AtomicUsize::new(LEAST_ROOM);
    let mut bytes = Vec::with_capacity(ROOM.load(Relaxed));
    loop {
        let size = usize::try_from(import(bytes.as_mut_ptr(), bytes.capacity())).ok()?;
        if size <= bytes.capacity() {
            unsafe { bytes.set_len(size) };
            bytes.shrink_to(LEAST_ROOM.max(2 * size));
            return Some(bytes);
        }
        ROOM.store(MOST_ROOM.min(size.next_power_of_two()), Relaxed);
        bytes = Vec::with_capacity(size);
    }
}
