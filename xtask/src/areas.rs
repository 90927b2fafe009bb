//! The areas of `cargo xtask test --area`: which of the slow tests belong to which part of the product.
//!
//! Every area runs the quick stages, which are the lints and the unit tests. To those it adds its
//! own stages and integration tests, each just as the full run has it. An integration test that no
//! area names runs in all of them, so a new topic cannot be forgotten.

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};

use crate::stage::Stage;
use crate::stages::{AREAS_TESTS, STAGES};

pub(crate) struct Area {
    name: &'static str,
    about: &'static str,
    /// Stages of the full run, separated by spaces.
    stages: &'static str,
    /// Packages by their directories, all of whose slow tests belong here.
    packages: &'static str,
    /// Topics of `crates/cli/tests/cluster`.
    topics: &'static str,
}

const AREAS: &[Area] = &[
    Area {
        name: "leases",
        about: "caches, relays, sites and the lease rules",
        stages: "verify-adaptive verify-sites verify-private-fixed",
        packages: "protocol sim models link",
        topics: "adaptive_leases agents fallback in_force relays restarts roster sharing \
                 site_operations slow_nodes successors tokens",
    },
    Area {
        name: "checks",
        about: "the worker, the region and the clocks",
        stages: "verify-no-clock verify-sites-no-clock verify-witnesses guests",
        packages: "index worker fake models",
        topics: "clocks decision_log directories expiry fallback in_force local_users pauses proofs tokens witnesses",
    },
    Area {
        name: "holds",
        about: "open sessions and scopes",
        stages: "verify-holds verify-scopes guard",
        packages: "protocol worker",
        topics: "sessions scopes",
    },
    Area {
        name: "writes",
        about: "the write path, receipts and queries",
        stages: "verify-large",
        packages: "api ledger oracle fuzz scim",
        topics: "bad_input break_glass idempotency import limits lockouts model other_spellings \
                 reads receipts saved_files scim stages",
    },
    Area {
        name: "storage",
        about: "the log, disks and the audit trail",
        stages: "verify-adaptive verify-large",
        packages: "log audit standalone",
        topics: "audit disks formats poison releases roster stages storage",
    },
    Area {
        name: "restores",
        about: "backups, archives, restores and undoing",
        stages: "verify-restores verify-absences",
        packages: "",
        topics: "absences archives backups foundings holds releases undoing",
    },
    Area {
        name: "models",
        about: "stores, conditions, filters, OpenFGA and AuthZEN",
        stages: "openfga sync",
        packages: "condition ledger openfga oracle",
        topics: "authzen conditions filters migration openfga relations stores sync",
    },
    Area {
        name: "security",
        about: "certificates, sign-in, rights and budgets",
        stages: "openapi",
        packages: "http link",
        topics: "administrators budgets certificates enrolment local_users oidc ports rights \
                 strangers unheard_revocations",
    },
    Area {
        name: "upgrades",
        about: "versions and formats",
        stages: "verify-upgrade",
        packages: "",
        topics: "formats releases upgrades",
    },
    Area {
        name: "operations",
        about: "the command line, the console, metrics and deployment files",
        stages: "console deploy deploy-chart deploy-alerts nginx envoy",
        packages: "",
        topics: "command_line deployment diagnosis metrics monitoring outside slow_writes up",
    },
    Area {
        name: "sdks",
        about: "the libraries for other languages",
        stages: "python node go java c lint-python lint-javascript lint-c",
        packages: "worker fake",
        topics: "",
    },
    Area {
        name: "laboratory",
        about: "the benchmark, the checker and the fault injector",
        stages: "verify-holds",
        packages: "harness checker faults",
        topics: "",
    },
];

/// Turns an area's name into the area, and lists them all in `--help`.
pub(crate) fn parser() -> impl TypedValueParser<Value = &'static Area> {
    let names = AREAS.iter().map(|area| PossibleValue::new(area.name).help(area.about));
    let find =
        |name: String| AREAS.iter().find(|it| it.name == name).expect("it is a possible value");
    PossibleValuesParser::new(names).map(find)
}

impl Area {
    pub(crate) fn stages(&'static self) -> Vec<Stage> {
        let is_own = |stage: &&Stage| self.stages.split_whitespace().any(|it| it == stage.name);
        let common = STAGES.iter().filter(|stage| stage.quick).chain([&AREAS_TESTS]);
        STAGES.iter().filter(is_own).copied().chain(common.map(|it| it.within(self))).collect()
    }

    /// Whether it runs this slow test, whose name is as in `target/logs/times.tsv`.
    pub(crate) fn has(&self, test: &str) -> bool {
        self.names(test) || !AREAS.iter().any(|area| area.names(test))
    }

    fn names(&self, test: &str) -> bool {
        let (list, name) = match test.strip_prefix("cli/cluster ") {
            Some(rest) => (self.topics, rest.split("::").next()),
            None => (self.packages, test.split('/').next()),
        };
        list.split_whitespace().any(|it| Some(it) == name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_stage_of_an_area_exists() {
        for name in AREAS.iter().flat_map(|area| area.stages.split_whitespace()) {
            assert!(STAGES.iter().any(|stage| stage.name == name), "no stage is called {name}");
        }
    }

    #[test]
    fn a_test_that_no_area_names_runs_in_all() {
        let areas_of =
            |test| Vec::from_iter(AREAS.iter().filter(|it| it.has(test)).map(|it| it.name));
        assert_eq!(areas_of("cli/cluster disks::histories::any"), ["storage"]);
        assert_eq!(areas_of("sim/seeds any"), ["leases"]);
        assert_eq!(areas_of("cli/cluster new_topic::any").len(), AREAS.len());
        assert_eq!(areas_of("new_package/tests any").len(), AREAS.len());
    }
}
