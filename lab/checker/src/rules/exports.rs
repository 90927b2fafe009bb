//! The rule for exports, which also shows that no acknowledged change was lost.

use std::collections::HashMap;

use crate::{
    Checker, Count, Report, Rule,
    history::{Event, Export},
    ward::Triple,
};

pub(crate) fn judge(checker: &Checker, report: &mut Report) {
    for event in checker.events {
        if let Event::Export(export) = event {
            compare(checker, export, report);
            report.add(Count::Exports, true);
        }
    }
}

fn compare(checker: &Checker, export: &Export, report: &mut Report) {
    let position = export.position;
    let mut require = |holds, what: &dyn Fn() -> String| {
        report.require(Rule::Export, holds, || format!("the export at {position} {}", what()));
    };
    require(position >= export.told, &|| format!("began after {} was acknowledged", export.told));
    require(export.strangers.is_empty(), &|| format!("holds {:?}", export.strangers[0]));

    let mut exported: HashMap<_, u128> = checker.timeline.wards().map(|ward| (ward, 0)).collect();
    for &(ward, grant) in &export.grants {
        let grants = exported.entry(ward).or_default();
        require(*grants & grant.bit() == 0, &|| format!("repeats {grant} in ward {}", ward.0));
        *grants |= grant.bit();
    }
    let one_of = |grants: u128| Triple(grants.trailing_zeros() as u8);
    for (ward, grants) in exported {
        let expected = checker.timeline.ward(ward).at(position).grants;
        let missing = expected.surely & !grants;
        let extra = grants & !expected.possibly;
        require(missing == 0, &|| format!("lacks {} in ward {}", one_of(missing), ward.0));
        require(extra == 0, &|| format!("holds {} in ward {}", one_of(extra), ward.0));
    }
}
