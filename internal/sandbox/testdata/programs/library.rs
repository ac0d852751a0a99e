//! Runs much of Rust's library, and some ordinary code, on numbers that are drawn from the message. It replies with a digest.
use std::collections::hash_map::DefaultHasher;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::{Hash, Hasher};
use std::ptr::{addr_of, addr_of_mut};

static mut INBOX: [u8; 1024] = [0; 1024];
static mut REPLY: u64 = 0;

fn draw(digest: &mut DefaultHasher) -> u64 {
    digest.write_u8(1);
    let n = digest.finish();
    n >> if n & 64 == 0 { 0 } else { n & 63 }
}

fn integers(digest: &mut DefaultHasher, a: u64, b: u64) {
    let (c, d) = (a as i32, b as i32);
    if a as i64 & (1 << (b % 64)) > 0 || b % 64 >= 60 {
        digest.write_u8(2);
    }
    (a.leading_zeros(), b.trailing_zeros(), c.leading_ones(), d.trailing_zeros(), (c as i8 as i32).count_ones(), a.reverse_bits()).hash(digest);
    (a.checked_rem(b), (a as i64).checked_rem_euclid(b as i64), c.checked_rem(d), (c as u32).checked_rem(d as u32), c.saturating_mul(d)).hash(digest);
    ((a as u128 * b as u128).checked_div(b as u128 + 3), a.checked_mul(b), a.wrapping_pow(d as u32), a.rotate_left(d as u32)).hash(digest);
}

// Floats are hashed as text, in which all NaNs are alike.
fn floats(digest: &mut DefaultHasher, x: f64, y: f32) {
    let z = y as f64;
    let results = [x.sin(), x.ln(), x.sqrt(), x.powf(z), x % z, x.copysign(z), x.min(z), x.round(), if x < z { x * z } else { x / z }];
    format!("{:?} {:e} {:.3}", results, y.exp(), y.copysign(x as f32)).hash(digest);
    (x as u64, x as i32, y as u32, y as i64, x.to_string().parse::<f64>() == Ok(x)).hash(digest);
}

#[no_mangle]
pub extern "C" fn meridian1_inbox() -> u64 {
    1024 << 32 | unsafe { addr_of_mut!(INBOX) } as u64
}

#[no_mangle]
pub extern "C" fn meridian1_handle(size: u32) -> u64 {
    let digest = &mut DefaultHasher::new();
    digest.write(unsafe { std::slice::from_raw_parts(addr_of!(INBOX) as *const u8, size as usize) });
    let mut numbers: Vec<u64> = (0..40).map(|_| draw(digest)).collect();
    for pair in numbers.chunks(2) {
        integers(digest, pair[0], pair[1]);
        floats(digest, pair[0] as i64 as f64 / pair[1] as f64, pair[1] as f32 / pair[0] as i64 as f32);
    }
    numbers.iter().map(|n| (format!("{:x}ß", n).to_uppercase(), n)).collect::<BTreeMap<_, _>>().hash(digest);
    numbers.iter().map(|&n| n as i16).collect::<BinaryHeap<_>>().into_sorted_vec().hash(digest);
    numbers.sort_by_key(|n| n % 1000);
    numbers.hash(digest);
    unsafe {
        REPLY = digest.finish();
        8 << 32 | addr_of!(REPLY) as u64
    }
}
