//! Tells an administrator why the ledger did not apply a request, and what to do instead.

use inforce_api::{DEACTIVATED, Problem, ProblemKind};

use crate::{Hazard, Objection, Op, Outcome};

impl Outcome {
    /// Turns an outcome that applies nothing, now or before, into the problem with `changes`.
    pub fn accept(self, changes: &[Op<'_>]) -> Result<(), Problem> {
        match self {
            Self::Applied | Self::Repeated { .. } => Ok(()),
            Self::IdConflict => {
                let detail = "this id was used before, for other changes or preconditions";
                Err(Problem::new(ProblemKind::IdReused, detail))
            }
            Self::PreconditionFailed { index } => {
                let detail = format!("precondition {index} does not hold");
                Err(Problem::new(ProblemKind::PreconditionFailed, detail))
            }
            Self::Refused(objection) => {
                Err(problem(objection, changes.get(objection.change as usize)))
            }
        }
    }
}

/// The problem with `op`, the change that the objection points to.
fn problem(Objection { hazard, change }: Objection, op: Option<&Op<'_>>) -> Problem {
    let name = match op {
        Some(Op::Join { group, .. }) => group,
        Some(Op::Suspend { subject } | Op::Resume { subject }) => subject,
        Some(Op::Leave { subject, .. } | Op::RevokeAll { subject }) => subject,
        _ => "",
    };
    let (kind, detail) = match hazard {
        Hazard::UnknownSubject => (
            ProblemKind::UnknownSubject,
            format!("nothing mentions {name:?}, so nobody would be locked out; check the spelling, \
                 and whether the identity provider has renamed the user"),
        ),
        Hazard::LiftsLockout if name == DEACTIVATED => (
            ProblemKind::LiftsLockout,
            "everyone whom the identity provider has deactivated would be let back in".to_owned(),
        ),
        Hazard::LiftsLockout => (
            ProblemKind::LiftsLockout,
            format!(
                "{name:?} is locked out by a suspended group, and would be let back in with all its \
                 members; to prevent that, suspend {name:?} first"
            ),
        ),
        Hazard::MayLiftLockout => (
            ProblemKind::LiftsLockout,
            "there are too many memberships to tell whether a lock-out would end; split the request"
                .to_owned(),
        ),
        Hazard::NotAGroup => (
            ProblemKind::NotAGroup,
            format!("{name:?} is or was a user of the identity provider, so it cannot have members"),
        ),
    };
    Problem::new(kind, format!("change {change}: {detail}"))
}
