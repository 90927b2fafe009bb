//! The rule for the audit trail: it tells the same story as the acknowledgements did.

use std::collections::HashMap;

use crate::{
    Checker, Count, Report, Rule,
    history::{Event, Trail},
    requests::Fate,
};

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    for event in checker.events {
        if let Event::Trail(trail) = event {
            compare(checker, trail, report);
            report.add(Count::Watched, trail.watched.len() as u64);
        }
    }
}

fn compare(checker: &Checker, Trail { watched, hashes }: &Trail, report: &mut Report) {
    let agree = hashes.iter().all(|hash| hash.is_ok() && *hash == hashes[0]);
    report.require(Rule::Trail, agree, || format!("the nodes' copies are {hashes:?}"));
    for [earlier, later] in watched.array_windows() {
        report
            .require(Rule::Trail, earlier.0 < later.0, || format!("{later:?} follows {earlier:?}"));
    }
    let mut positions = HashMap::<_, Vec<_>>::new();
    for &(position, request) in watched {
        positions.entry(request).or_default().push(position);
    }
    for story in &checker.requests.stories {
        let id = story.request.id;
        let seen = positions.get(&Some(id)).map_or(&[][..], Vec::as_slice);
        let fits = match story.fate() {
            Fate::Applied(position, _) => seen == [position],
            Fate::Rejected(_) | Fate::NeverApplied => seen.is_empty(),
            Fate::Unknown(_) => seen.len() <= 1,
        };
        report.require(Rule::Trail, fits, || format!("it has request {id} at {seen:?}"));
    }
}
