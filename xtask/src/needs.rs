//! What a task needs besides Rust. Whatever is fetched goes into a directory of our own: nothing is
//! installed on the machine, so no service is started and no package is upgraded.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{Context, Result};

use crate::jobs::{Job, Jobs, Name};
use crate::schedule::{Claim, Kind};
use crate::shell::{read, sh};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// What the machine must have already, and a line of shell that succeeds if it does.
    Machine { what: &'static str, probe: &'static str },
    /// Programs, by their paths in a Debian package. It is unpacked unless they are on the `PATH`.
    Debian { package: &'static str, programs: &'static [&'static str] },
    /// A Debian package's files, which are unpacked into `target/tools/debian/PACKAGE`.
    DebianFiles(&'static str),
    /// Arguments for `pip install`, in a virtual environment.
    PyPi { venv: &'static str, packages: &'static str },
    /// Packages of conda-forge, in an environment at this path.
    Conda { prefix: &'static str, packages: &'static str },
    /// A program for `cargo install`, as `NAME@VERSION`.
    Crate(&'static str),
    /// What the task's own commands fetch, in words.
    Announced(&'static str),
    /// A list that several tasks share.
    All(&'static [Need]),
}

pub(crate) const CURL: Need = Need::Debian { package: "curl", programs: &["usr/bin/curl"] };
pub(crate) const IP: Need = Need::Debian { package: "iproute2", programs: &["bin/ip"] };
pub(crate) const OPENSSL: Need = Need::Machine { what: "OpenSSL", probe: "openssl version" };
pub(crate) const GO: Need = Need::Machine { what: "Go 1.24", probe: "go -C sdks/go list -m" };
pub(crate) const JAVA: Need = Need::Machine {
    what: "Maven and a JDK for Java 17",
    probe: "mvn --version && javac --release 17 --version",
};
pub(crate) const NODE: Need = Need::Machine {
    what: "Node 20.3 and npm",
    probe: "npm --version && node --eval 'AbortSignal.any([])'",
};
pub(crate) const ROOT: Need = Need::Machine {
    what: "root, or sudo without a password, to make namespaces",
    probe: "unshare --mount --net --pid --fork true || sudo -n unshare --mount --net --pid --fork true",
};
pub(crate) const MICROMAMBA: Need =
    Need::Machine { what: "micromamba", probe: "micromamba --version" };
const APT: Need = Need::Machine { what: "apt-get", probe: "apt-get --version" };
const PYTHON: Need = Need::Machine {
    what: "Python 3.10 with venv",
    probe: "python3 -c 'import ensurepip, sys; assert sys.version_info >= (3, 10)'",
};

/// The machine lacks something that is not ours to install.
#[derive(Debug)]
pub(crate) struct Lacking(String);

impl fmt::Display for Lacking {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this needs {}", self.0)
    }
}

/// Says what meeting `needs` will fetch.
pub(crate) fn announce<'a>(needs: impl IntoIterator<Item = &'a Need>) {
    let fetched: BTreeSet<_> = needs.into_iter().flat_map(|need| need.fetches()).collect();
    eprintln!("Nothing is installed on this machine. Besides cargo's crates, this fetches:");
    fetched.iter().for_each(|line| eprintln!("  {line}"));
    if fetched.is_empty() {
        eprintln!("  nothing");
    }
}

/// Fails with [`Lacking`] if the machine is at fault.
pub(crate) fn meet(needs: &[Need]) -> Result<()> {
    BTreeSet::from_iter(each(needs)).into_iter().try_for_each(Need::meet)
}

/// The same needs, with each shared list spelt out.
pub(crate) fn each(needs: &[Need]) -> Vec<Need> {
    let spell_out = |&need| if let Need::All(needs) = need { each(needs) } else { vec![need] };
    needs.iter().flat_map(spell_out).collect()
}

impl Need {
    /// The job that meets it, which is added unless it is there already. Some needs take none.
    pub(crate) fn add_to(self, jobs: &mut Jobs) -> Option<usize> {
        // Two needs may share a virtual environment or apt's lists, and then they share a lane.
        let (stage, lane) = match self {
            Self::Machine { what, .. } => (format!("find {what}"), "finding"),
            Self::Debian { package, .. } | Self::DebianFiles(package) => {
                (format!("fetch {package}"), "apt")
            }
            Self::PyPi { venv, packages } => (format!("fetch {packages} into {venv}"), venv),
            Self::Conda { prefix, .. } => (format!("fetch {prefix}"), prefix),
            Self::Crate(name) => (format!("build {name}"), name),
            Self::Announced(_) => return None,
            Self::All(_) => unreachable!("`each` spells lists out"),
        };
        jobs.find(&stage).or_else(|| {
            let claim = Claim { kind: Kind::Build { lane }, weight: 1, after: vec![] };
            let work = Box::new(move || self.meet().map(|()| vec![]));
            Some(jobs.add(Job { name: Name { stage, test: None }, claim, work }))
        })
    }

    fn fetches(self) -> Vec<String> {
        match self {
            Self::Machine { .. } => vec![],
            Self::Debian { programs, .. } if on_path(programs) => vec![],
            Self::Debian { package, .. } | Self::DebianFiles(package) => {
                vec![format!("Debian: {package} and what it lacks here, into target/tools")]
            }
            Self::PyPi { venv, packages } => vec![format!("PyPI: {packages}, into {venv}")],
            Self::Conda { prefix, packages } => {
                vec![format!("conda-forge: {packages}, into {prefix}")]
            }
            Self::Crate(name) => vec![format!("cargo install: {name}, into target/tools")],
            Self::Announced(words) => vec![words.to_owned()],
            Self::All(needs) => needs.iter().flat_map(|need| need.fetches()).collect(),
        }
    }

    fn meet(self) -> Result<()> {
        match self {
            Self::Machine { what, probe } => read(probe).map(drop).context(Lacking(what.into())),
            Self::Debian { programs, .. } if on_path(programs) => Ok(()),
            Self::Debian { package, programs } => {
                APT.meet().context(Lacking(format!("{package} on the PATH")))?;
                sh(&format!("xtask/unpack.sh {package} {}", programs.join(" ")))
            }
            Self::DebianFiles(package) => {
                APT.meet().and_then(|()| sh(&format!("xtask/unpack.sh {package}")))
            }
            Self::PyPi { venv, packages } => {
                PYTHON.meet()?;
                sh(&format!(
                    "{venv}/bin/pip --version >/dev/null 2>&1 || python3 -m venv --clear {venv}
                    {venv}/bin/pip install --quiet {packages}"
                ))
            }
            Self::Conda { prefix, packages } => sh(&format!(
                "HOME=$tools micromamba create --quiet --yes --root-prefix $tools/conda \
                 --prefix $(realpath -m {prefix}) --override-channels --channel conda-forge {packages}"
            )),
            Self::Crate(name) => sh(&format!(
                "unset CARGO_BUILD_BUILD_DIR
                cargo install --quiet --locked --debug --root target/tools {name}"
            )),
            Self::Announced(_) => Ok(()),
            Self::All(needs) => needs.iter().try_for_each(|need| need.meet()),
        }
    }
}

fn on_path(programs: &[&str]) -> bool {
    programs.iter().all(|path| read(&format!("command -v $(basename {path})")).is_ok())
}
