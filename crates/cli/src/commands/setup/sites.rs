//! The part of `inforce setup` that writes the settings of each site's servers.
//!
//! A site's settings are those of all servers, plus its name and its relays. They are made anew at
//! every run, so that an edit to the common file reaches every site.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use inforce_protocol::SiteName;
use toml_edit::{Array, DocumentMut, value};

use super::{CHECKS_TOKEN, Host, LINK_PORT, SERVER_SETTINGS};

pub(super) const SITES: &str = "sites";
const HEADING: &str =
    "# `inforce setup` rewrites this file. Edit servers/server.toml, and run it again.\n";

/// `SITE/NAME[=HOST]`.
#[derive(Clone, PartialEq)]
pub(super) struct Relay {
    pub(super) site: SiteName,
    pub(super) host: Host,
}

impl FromStr for Relay {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (site, host) = text.split_once('/').context("give its site too, as in east/east-1")?;
        Ok(Self { site: site.parse()?, host: host.parse()? })
    }
}

/// Writes every site that `relays` name, and every one that an earlier run has written.
pub(super) fn write<'a>(dir: &Path, relays: impl Iterator<Item = &'a Relay>) -> Result<()> {
    let mut named = BTreeMap::<_, Array>::new();
    for Relay { site, host } in relays {
        let address = format!("{}={}", host.name, host.at(LINK_PORT));
        named.entry(site.to_string()).or_default().push(address);
    }
    let common = fs::read_to_string(dir.join(SERVER_SETTINGS))?;
    let token = fs::read(dir.join(CHECKS_TOKEN))?;
    for (site, relays) in written(dir)?.into_iter().chain(named) {
        let home = dir.join(SITES).join(&site);
        inforce_files::create_dir(&home)?;
        let mut settings: DocumentMut = common.parse()?;
        settings["site"] = value(site);
        settings["relay"] = value(relays);
        inforce_files::write(&home.join("server.toml"), format!("{HEADING}{settings}"))?;
        inforce_files::write(&home.join("checks.token"), &token)?;
    }
    Ok(())
}

/// The relays of earlier runs.
pub(super) fn known(dir: &Path) -> Result<Vec<Relay>> {
    let mut known = Vec::new();
    for (site, relays) in written(dir)? {
        for address in relays {
            let parts = address.as_str().and_then(|it| it.rsplit_once(':'));
            let (host, _port) =
                parts.with_context(|| format!("{address} is no relay's address"))?;
            known.push(Relay { site: site.parse()?, host: host.replace(['[', ']'], "").parse()? });
        }
    }
    Ok(known)
}

fn written(dir: &Path) -> Result<Vec<(String, Array)>> {
    let homes = fs::read_dir(dir.join(SITES)).into_iter().flatten().flatten();
    let files = homes.map(|home| home.path().join("server.toml")).filter(|file| file.exists());
    let read = |file: &Path| {
        let settings: DocumentMut = fs::read_to_string(file)?.parse()?;
        let site = settings.get("site").and_then(|it| it.as_str()).context("it names no site")?;
        let relays = settings.get("relay").and_then(|it| it.as_array());
        anyhow::Ok((
            site.parse::<SiteName>()?.to_string(),
            relays.context("it has no relay")?.clone(),
        ))
    };
    files.map(|file| read(&file).with_context(|| file.display().to_string())).collect()
}
