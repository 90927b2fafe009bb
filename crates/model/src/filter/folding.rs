//! Says how a database that knows nothing of Unicode can recognise every spelling of a person.
//!
//! It replaces each character that [folds](fold_case) into a part of her name by that part. Folding also
//! puts a letter's accents in order, and drops a dot above an `i`, which no replacement can do. So accents
//! that could trade places count as one, and a name with an `i` loses every dot above. No spelling of hers
//! is then missed, and another name is taken for hers only if it differs in nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;
use unicase::UniCase;

use crate::fold_case;

const DOT_ABOVE: char = '\u{307}';

/// The one letter that an accent folds into.
const IOTA: char = 'ι';

/// No later character has a case or a decomposition.
const LAST_THAT_FOLDS: char = '\u{2FFFF}';

/// So many characters are passed over at once, if none of them folds.
const BLOCK: usize = 64;

/// Each character beyond ASCII that folds into others, with those, under the first of them.
static FOLDS: LazyLock<BTreeMap<char, Vec<(char, String)>>> = LazyLock::new(|| {
    let may_fold = |block: &&[char]| {
        let text = String::from_iter(*block);
        !DecomposingNormalizerBorrowed::new_nfd().is_normalized(&text)
            || UniCase::unicode(&text).to_folded_case() != text
    };
    let mut folds = BTreeMap::<_, Vec<_>>::new();
    for &symbol in
        Vec::from_iter('\u{80}'..=LAST_THAT_FOLDS).chunks(BLOCK).filter(may_fold).flatten()
    {
        let parts = parts(&symbol.to_string());
        if let Some(first) = parts.chars().next().filter(|&it| it != symbol) {
            folds.entry(first).or_default().push((symbol, parts));
        }
    }
    folds
});

/// A test for a value whose letters A to Z are small already.
pub(super) struct Folding {
    /// A value with any other character is no spelling.
    pub(super) alphabet: String,
    /// These may be made in any order.
    pub(super) replacements: BTreeMap<char, String>,
    /// What they make of a spelling.
    pub(super) results: BTreeSet<String>,
}

impl Folding {
    /// The test for the spellings of these `names`.
    pub(super) fn of(names: &[String]) -> Self {
        let names = BTreeSet::from_iter(names.iter().map(|it| parts(it)));
        let mut own = BTreeSet::from_iter(names.iter().flat_map(|it| it.chars()));
        let drops_dots = own.contains(&'i');
        let mut movable = BTreeSet::from_iter(names.iter().flat_map(|it| movable_accents(it)));
        movable.retain(|&it| !(drops_dots && it == DOT_ABOVE));
        let settled = |parts: &str| {
            String::from_iter(parts.chars().filter_map(|part| match part {
                DOT_ABOVE if drops_dots => None,
                _ if movable.contains(&part) => movable.first().copied(),
                _ => Some(part),
            }))
        };
        let others = own.iter().filter_map(|it| FOLDS.get(it)).flatten();
        let others = others.filter(|it| it.1.chars().all(|part| own.contains(&part)));
        let mut replacements = BTreeMap::from_iter(others.map(|it| (it.0, settled(&it.1))));
        own.extend(drops_dots.then_some(DOT_ABOVE));
        replacements.extend(own.into_iter().map(|it| (it, settled(&it.to_string()))));
        let alphabet = replacements.keys().collect();
        replacements.retain(|&symbol, by| by.chars().ne([symbol]));
        Self { alphabet, replacements, results: names.iter().map(|it| settled(it)).collect() }
    }

    /// Whether the names can be spelt in only one way, as numbers can.
    #[cfg(feature = "json")]
    pub(super) fn is_needless(&self) -> bool {
        self.replacements.is_empty() && !self.alphabet.contains(|it: char| it.is_ascii_alphabetic())
    }
}

/// What `text` folds into, with each accent apart from its letter.
fn parts(text: &str) -> String {
    DecomposingNormalizerBorrowed::new_nfd().normalize(&fold_case(text)).into_owned()
}

/// The accents among `parts` that share a letter, and so may come in another order.
fn movable_accents(parts: &str) -> impl Iterator<Item = char> {
    let is_letter = |it| it != IOTA && CanonicalCombiningClassMapBorrowed::new().get_u8(it) == 0;
    parts.split(is_letter).filter(|it| it.chars().nth(1).is_some()).flat_map(str::chars)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Folding {
        fn recognises(&self, value: &str) -> bool {
            let value = value.to_ascii_lowercase();
            let replace = |text: String, (&symbol, by): (&char, &String)| text.replace(symbol, by);
            value.chars().all(|it| self.alphabet.contains(it))
                && self.results.contains(&self.replacements.iter().fold(value, replace))
        }
    }

    fn is_recognised(spelling: &str) -> bool {
        Folding::of(&[fold_case(spelling).into_owned()]).recognises(spelling)
    }

    #[test]
    fn no_character_is_missed() {
        for symbol in ('\0'..=char::MAX).map(String::from).filter(|it| parts(it) != *it) {
            assert!(is_recognised(&symbol), "{}", symbol.escape_unicode());
        }
    }

    #[test]
    fn no_order_of_letters_and_accents_is_missed() {
        let symbols = Vec::from_iter("IİıẞệᾷΙż\u{307}\u{301}\u{323}\u{344}\u{345}".chars());
        for number in 0..symbols.len().pow(4) {
            let digits = (0..4).map(|place| number / symbols.len().pow(place) % symbols.len());
            let spelling = String::from_iter(digits.map(|it| symbols[it]));
            assert!(is_recognised(&spelling), "{}", spelling.escape_unicode());
        }
    }

    #[test]
    fn other_names_are_told_apart() {
        for [name, other] in [
            ["Иван", "Нина"],
            ["Иван", "Ива"],
            ["jose", "josé"],
            ["rené", "réne"],
            ["liza", "liża"],
            ["Nguyễn", "Nguyên"],
            ["민수", "순미"],
        ] {
            assert!(!Folding::of(&[name.to_owned()]).recognises(other), "{other}");
        }
    }
}
