//! The host's functions, as docs/abi.md defines them. A pointer and the size after it are one value.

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
pub fn fetch(import: impl Fn(*mut u8, usize) -> isize) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(1024);
    loop {
        let size = usize::try_from(import(bytes.as_mut_ptr(), bytes.capacity())).ok()?;
        if size <= bytes.capacity() {
            unsafe { bytes.set_len(size) };
            return Some(bytes);
        }
        bytes = Vec::with_capacity(size);
    }
}
