//! The rule for an administrator's questions: they agree with checks, and are as fresh.

use crate::{
    Checker, Count, Report, Rule,
    history::{Event, Inquiry},
};

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    for event in checker.events {
        if let Event::Inquiry(inquiry) = event {
            report.require(Rule::Inquiry, is_sound(checker, inquiry), || format!("{inquiry:?}"));
            report.add(Count::Inquiries, true);
        }
    }
}

fn is_sound(checker: &Checker, inquiry: &Inquiry) -> bool {
    let right = checker.timeline.ward(inquiry.ward).at(inquiry.position).allowed;
    let listed = |check| inquiry.allowed.contains(&Some(check));
    inquiry.position >= inquiry.told
        && inquiry.asked.iter().all(|&check| right.holds(check) != Some(!listed(check)))
        && inquiry.asked.iter().filter(|&&check| listed(check)).count() == inquiry.allowed.len()
}
