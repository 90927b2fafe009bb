//! Converts names from UTF-16 (Java, JavaScript) to UTF-8, and rejects ill-formed ones.
//!
//! Both offer UTF-8 too, but not faithfully: Node turns a lone surrogate into U+FFFD, which
//! could be somebody else's name, and JNI uses modified UTF-8 past U+FFFF.

use arrayvec::ArrayString;
use inforce_worker::MAX_NAME_BYTES;

/// No name has more UTF-16 units than this.
pub const MAX_UNITS: usize = MAX_NAME_BYTES;

/// A stack buffer that fits the longest name.
#[derive(Clone, Debug, Default)]
pub struct Name(ArrayString<MAX_NAME_BYTES>);

impl Name {
    /// Becomes exactly `units`, or returns `None` if they are ill-formed or too long.
    #[inline]
    pub fn set(&mut self, units: &[u16]) -> Option<()> {
        self.0.clear();
        if units.len() <= MAX_NAME_BYTES && units.iter().fold(0, |all, unit| all | unit) < 0x80 {
            self.set_ascii(units);
            return Some(());
        }
        char::decode_utf16(units.iter().copied()).try_for_each(|it| self.0.try_push(it.ok()?).ok())
    }

    /// Most names are ASCII, and this loop is one that the compiler can vectorise.
    #[inline]
    #[expect(unsafe_code, reason = "pushing checks the room and the encoding at every byte")]
    fn set_ascii(&mut self, units: &[u16]) {
        let bytes = self.0.as_mut_ptr();
        // SAFETY: the caller saw that there is room, and that each unit is ASCII, which is UTF-8.
        unsafe {
            units.iter().enumerate().for_each(|(at, &unit)| bytes.add(at).write(unit as u8));
            self.0.set_len(units.len());
        }
    }
}

impl AsRef<str> for Name {
    #[inline]
    fn as_ref(&self) -> &str {
        &self.0
    }
}
