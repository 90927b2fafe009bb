//! Numbers that a machine does not draw again after it has been put back to a snapshot.

use crate::boottime;

/// A random number that does not follow from the contents of memory.
///
/// A snapshot restores the kernel's generator too, and not every kernel is told of that. So this
/// mixes in the processor's generator, where there is one, and the nanosecond of the call.
pub fn fresh_nonce() -> u64 {
    from_processor().unwrap_or_default() ^ getrandom::u64().unwrap_or_default() ^ boottime().0
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "not every processor has the instruction")]
fn from_processor() -> Option<u64> {
    let mut number = 0;
    let has_drawn = is_x86_feature_detected!("rdrand")
        // SAFETY: the processor has just been found to have the instruction.
        && unsafe { std::arch::x86_64::_rdrand64_step(&mut number) } == 1;
    has_drawn.then_some(number)
}

#[cfg(not(target_arch = "x86_64"))]
fn from_processor() -> Option<u64> {
    None
}
