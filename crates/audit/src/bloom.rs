//! A Bloom filter of the names in a segment, which lets a search skip most segments.
//!
//! The filter is blocked: a name's bits share one word, so a lookup reads 12 bytes of the file.

use inforce_api::{Administration, ApiToken, FactKind, Name, RightsChange};
use inforce_ledger::{Fact, Op, fold_subject};
use inforce_rights::ROOT_ACTOR;

use crate::record::Record;
use crate::segment::Segment;

/// With 5 bits set for each name, the false positive rate is about 0.5%.
const NAMES_PER_WORD: usize = 4;
const BITS_SET: u32 = 5;

/// The hash of a name, as the filter looks it up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Probe(u64);

impl Probe {
    pub(crate) fn of(name: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(name.as_bytes()))
    }

    /// The facts of one kind that start from a name. A busy chart is granted on in every segment,
    /// but is moved in few.
    pub(crate) fn start(kind: FactKind, from: &str) -> Self {
        // For a grant this is the probe of its subject, so the commonest fact adds nothing.
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(from.as_bytes(), kind as u64))
    }

    /// The tuples of the store whose id begins this label.
    pub(crate) fn store(label: &str) -> Self {
        let id = label.split_once(':').map_or(label, |(id, _)| id);
        Self(xxhash_rust::xxh3::xxh3_64_with_seed(id.as_bytes(), u64::MAX))
    }

    /// Which of `words` holds its bits.
    pub(crate) fn word(self, words: u64) -> u64 {
        (self.0 >> 32) % words
    }

    pub(crate) fn is_in(self, word: u64) -> bool {
        word & self.bits() == self.bits()
    }

    fn bits(self) -> u64 {
        (0..BITS_SET).fold(0, |bits, bit| bits | 1 << (self.0 >> (6 * bit) & 63))
    }
}

/// What a filter tells. Each has all that those before it have.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Coverage {
    /// The names that a segment mentions, as in release 0.1.
    Names,
    /// The stores whose tuples it has, as in release 0.2.
    Stores,
    /// The folded spelling of each name that could be a person's.
    People,
}

pub(crate) fn build(segment: &Segment, coverage: Coverage) -> Vec<u64> {
    let with_stores = coverage >= Coverage::Stores;
    let mut probes = Vec::new();
    for linked in &segment.records {
        let (record, api_token) = linked.parts();
        add_probes(&record, &mut probes);
        if coverage >= Coverage::People {
            add_folded_probes(&record, &mut probes);
        }
        let tuples = record.implied.iter().filter(|it| with_stores && it.0.kind == FactKind::Tuple);
        for store in tuples.map(|(fact, _)| Probe::store(fact.action)) {
            probes.extend((probes.last() != Some(&store)).then_some(store));
        }
        probes.extend(issuers(api_token()).map(|it| Probe::of(&it)));
    }
    probes.sort_unstable();
    probes.dedup();
    let words = probes.len() / NAMES_PER_WORD + 1;
    let mut filter = vec![0; words];
    for probe in probes {
        filter[probe.word(words as u64) as usize] |= probe.bits();
    }
    filter
}

/// A grant's action is left out: nobody looks for it, and every segment has the same few.
fn add_probes(record: &Record<'_>, probes: &mut Vec<Probe>) {
    let of_fact = |&(Fact { kind, from, to, .. }, _): &(Fact<&str>, bool)| {
        [Probe::of(from), Probe::of(to), Probe::start(kind, from)]
    };
    probes.push(Probe::of(record.request.actor));
    probes.extend(administrator(record).map(Probe::of));
    for op in &record.request.changes {
        match *op {
            Op::RevokeAll { subject } => probes.push(Probe::of(subject)),
            Op::AddPeople { ref users } => probes.extend(users.iter().copied().map(Probe::of)),
            Op::WriteTuple { .. } | Op::DeleteTuple { .. } => {
                probes.extend(op.ends().iter().flatten().map(|end| Probe::of(end)));
            }
            _ => probes.extend(op.fact().iter().flat_map(of_fact)),
        }
    }
    probes.extend(record.implied.iter().flat_map(of_fact));
}

fn add_folded_probes(record: &Record<'_>, probes: &mut Vec<Probe>) {
    let mut add = |subject: &str| {
        let folded = fold_subject(subject);
        probes.extend((folded != subject).then(|| Probe::of(&folded)));
    };
    administrator(record).into_iter().for_each(&mut add);
    for op in &record.request.changes {
        match *op {
            Op::RevokeAll { subject } => add(subject),
            Op::AddPeople { ref users } => users.iter().copied().for_each(&mut add),
            Op::WriteTuple { .. } | Op::DeleteTuple { .. } => {
                op.ends().iter().for_each(|[user, _]| add(user));
            }
            _ => op.fact().iter().for_each(|it| add(it.0.from)),
        }
    }
    record.implied.iter().for_each(|it| add(it.0.from));
}

/// Those who have seen a record's token, and so may be its real actor. Root is left out, since it
/// stands behind nearly every token.
pub(crate) fn issuers(token: Option<ApiToken>) -> impl Iterator<Item = Name> {
    token.into_iter().flat_map(|it| it.issued_by).filter(|it| it.as_str() != ROOT_ACTOR)
}

/// The administrator whom a record is about.
pub(crate) fn administrator<'a>(record: &'a Record<'_>) -> Option<&'a str> {
    use RightsChange::{Amend, Appoint, Dismiss, RevokeToken};
    match record.administration.as_ref()? {
        Administration::Rights(
            Appoint { name, .. } | Amend { name, .. } | Dismiss { name } | RevokeToken { name, .. },
        )
        | Administration::IssueToken { name, .. } => Some(name),
        Administration::BreakGlass { .. } => Some(record.request.actor),
        Administration::Trim { .. }
        | Administration::Review { .. }
        | Administration::Roster(_)
        | Administration::Backup {}
        | Administration::Skip { .. }
        | Administration::Excuse { .. }
        | Administration::Restore {}
        | Administration::Release {}
        | Administration::Amend { .. }
        | Administration::Seal {}
        | Administration::IssueEnrolmentTokens { .. }
        | Administration::Enrol { .. }
        | Administration::RenewCertificate { .. }
        | Administration::RevokeServer { .. }
        | Administration::SetCeiling { .. }
        | Administration::SetScope { .. }
        | Administration::StrikeOff { .. }
        | Administration::RevokeCertificate { .. } => None,
    }
}
