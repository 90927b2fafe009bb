//! The operator's word on whether a site's relays are on separate hosts, and so may witness the time.
//!
//! It is kept in the relays' certificates, which only the authority can make.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use inforce_link::{CERT_FILE, Certificate, Placement};
use inforce_protocol::SiteName;
use inforce_protocol::witness::WITNESSES;

use super::sites::Relay;

/// `SITE=yes` or `SITE=no`.
#[derive(Clone, Copy)]
pub(super) struct Answer {
    site: SiteName,
    is_separate: bool,
}

impl FromStr for Answer {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (site, word) = text.split_once('=').context("give the site too, as in east=yes")?;
        ensure!(["yes", "no"].contains(&word), "answer yes or no");
        Ok(Self { site: site.parse()?, is_separate: word == "yes" })
    }
}

/// Each relay whose certificate may have to change, and what that is to say, if anything new.
///
/// `known` are the relays of earlier runs, and `given` those of this one.
pub(super) fn settle(
    dir: &Path,
    known: &[Relay],
    given: &[Relay],
    answers: &[Answer],
) -> Result<Vec<(Relay, Option<bool>)>> {
    let mut sites = BTreeMap::from_iter(given.iter().map(|it| (it.site, None)));
    for &Answer { site, is_separate } in answers {
        let other = sites.insert(site, Some(is_separate)).flatten();
        ensure!(other.is_none_or(|it| it == is_separate), "{site} has both a yes and a no");
    }
    let mut settled = Vec::new();
    for (site, answer) in sites {
        let [before, mut relays] =
            [known, given].map(|all| Vec::from_iter(all.iter().filter(|it| it.site == site)));
        if relays.is_empty() {
            relays.clone_from(&before);
        }
        ensure!(!relays.is_empty(), "there is no site {site}: give its relays with --relay");
        let is_news = relays.iter().any(|it| !before.contains(it));
        match answer {
            Some(true) => ensure_apart(site, &relays)?,
            None if before.is_empty() || is_news && before.iter().any(|it| is_stated(dir, it)) => {
                bail!("{}", question(site))
            }
            Some(false) | None => {}
        }
        settled.extend(relays.into_iter().map(|it| (it.clone(), answer)));
    }
    Ok(settled)
}

fn question(site: SiteName) -> String {
    format!(
        "does each relay of {site} run on a physical host of its own, so that no two are ever paused \
         together? Answer with --separate-hosts {site}=yes or {site}=no. With a yes and {WITNESSES} \
         relays, checks on its virtual machines ask those relays for the time, and a wrong yes can \
         give stale answers. With a no, each such check takes a round trip to the nodes"
    )
}

fn ensure_apart(site: SiteName, relays: &[&Relay]) -> Result<()> {
    let hosts = BTreeSet::from_iter(relays.iter().map(|it| &it.host.host));
    ensure!(hosts.len() == relays.len(), "two relays of {site} have the same host");
    ensure!(
        relays.len() >= WITNESSES,
        "{site} needs {WITNESSES} relays to witness the time while one is down, and has {}",
        relays.len()
    );
    Ok(())
}

fn is_stated(dir: &Path, relay: &Relay) -> bool {
    let pem = std::fs::read_to_string(relay.host.tls(dir).join(CERT_FILE)).unwrap_or_default();
    Certificate::from_pem(&pem).is_some_and(|it| it.placement == Placement::Separate)
}
