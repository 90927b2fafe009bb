//! Which texts differ only in their case, or in how their accents are composed.

use std::borrow::Cow;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use unicase::UniCase;

/// The one spelling that stands for `text` in any case, with its accents composed or not: Unicode's
/// canonical caseless match. For nearly every name that is its lower case.
///
/// Turkish `İ` and `ı` count as `i`, since which letters they pair with depends on the locale.
pub fn fold_case(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        let has_capitals = text.bytes().fold(false, |any, it| any | it.is_ascii_uppercase());
        return if has_capitals { text.to_ascii_lowercase().into() } else { text.into() };
    }
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(text);
    let folded = UniCase::unicode(decomposed).to_folded_case();
    let mut letters = String::with_capacity(folded.len());
    for letter in folded.chars() {
        match letter {
            'ı' => letters.push('i'),
            '\u{307}' if letters.ends_with('i') => {}
            _ => letters.push(letter),
        }
    }
    ComposingNormalizerBorrowed::new_nfc().normalize(&letters).into_owned().into()
}
