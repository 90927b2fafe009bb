//! The file of `--service-accounts`: Kubernetes clusters, and what their accounts' servers get.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use inforce_api::{ScopeSpec, StoreName};
use inforce_protocol::CacheName;
use serde::Deserialize;

use crate::http::oidc::{Provider, ProviderConfig};

const AUDIENCE: &str = "inforce";

/// Each serves 64 pods, and takes one of the 50,000 places in the log's list of scopes.
const NAMES_EACH: u8 = 32;

/// Why the file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("cannot use --service-accounts: {0}")]
pub struct BadAccounts(String);

/// One Kubernetes cluster.
pub(super) struct Cluster {
    pub(super) keys: Arc<Provider>,
    /// By the subject of their account's tokens.
    servers: BTreeMap<String, Servers>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Listed {
    issuer: String,
    keys: PublishedKeys,
    servers: BTreeMap<String, Servers>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PublishedKeys {
    url: String,
    ca_file: Option<PathBuf>,
    token_file: Option<PathBuf>,
}

/// The servers of one account.
#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Servers {
    #[serde(skip)]
    pub(super) name: String,
    /// `NAMESPACE/NAME`.
    account: String,
    stores: Vec<StoreName>,
    grants: bool,
    everything: bool,
    pub(super) holds: bool,
}

pub(super) fn read(path: &Path) -> Result<String, BadAccounts> {
    inforce_files::read_text(path).map_err(|it| BadAccounts(format!("{}: {it}", path.display())))
}

pub(super) fn parse(text: &str) -> Result<Vec<Cluster>, BadAccounts> {
    let all: Vec<Listed> = serde_json::from_str(text).map_err(|it| BadAccounts(it.to_string()))?;
    let mut names = BTreeSet::new();
    if let Some(name) = all.iter().flat_map(|it| it.servers.keys()).find(|it| !names.insert(*it)) {
        return Err(BadAccounts(format!("two clusters have servers called {name}")));
    }
    all.into_iter().map(Cluster::new).collect()
}

impl Cluster {
    fn new(Listed { issuer, keys, servers: listed }: Listed) -> Result<Self, BadAccounts> {
        let mut servers = BTreeMap::new();
        for (name, own) in listed {
            let own = Servers { name, ..own };
            if let Some(Servers { account, .. }) = servers.insert(own.subject()?, own) {
                return Err(BadAccounts(format!("the account {account} is listed twice")));
            }
        }
        let config = ProviderConfig { issuer, audience: AUDIENCE.into(), name_claim: "sub".into() };
        let authority = keys.ca_file.as_deref().map(read).transpose()?;
        let keys = Provider::with_keys_at(config, &keys.url, authority.as_deref(), keys.token_file);
        Ok(Self { keys: keys.map_err(|it| BadAccounts(it.to_string()))?, servers })
    }

    pub(super) fn servers_of(&self, subject: &str) -> Option<&Servers> {
        self.servers.get(subject)
    }
}

impl Servers {
    /// Checks the entry, and returns the subject of its account's tokens.
    fn subject(&self) -> Result<String, BadAccounts> {
        let bad = |why| BadAccounts(format!("{}: {why}", self.name));
        self.names()?;
        if self.everything == self.scope().is_some() {
            return Err(bad("give either `stores` or `grants`, or else `everything`"));
        }
        let account = self.account.split_once('/');
        let (namespace, name) = account.ok_or_else(|| bad("`account` must be NAMESPACE/NAME"))?;
        Ok(format!("system:serviceaccount:{namespace}:{name}"))
    }

    pub(super) fn names(&self) -> Result<Vec<CacheName>, BadAccounts> {
        (0..NAMES_EACH).map(|number| self.numbered(number)).collect()
    }

    pub(super) fn numbered(&self, number: u8) -> Result<CacheName, BadAccounts> {
        let name = format!("{}-pod-{}", self.name, number % NAMES_EACH);
        name.parse().map_err(|why| BadAccounts(format!("{name}: {why}")))
    }

    pub(super) fn scope(&self) -> Option<ScopeSpec> {
        let stores = self.stores.clone();
        let grants = self.grants;
        (grants || !stores.is_empty()).then_some(ScopeSpec { stores, grants })
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parsed(clusters: &[Value]) -> Result<Vec<Cluster>, BadAccounts> {
        let keys = json!({"url": "http://127.0.0.1:1/keys"});
        let all = clusters.iter().map(|it| json!({"issuer": "i", "keys": keys, "servers": it}));
        parse(&Value::from_iter(all).to_string())
    }

    #[test]
    fn an_account_is_found_only_in_its_own_namespace() {
        let clusters = parsed(&[json!({"cafe": {"account": "a/b", "grants": true}})]).unwrap();
        let servers = clusters[0].servers_of("system:serviceaccount:a:b").unwrap();
        assert_eq!(servers.numbered(7).unwrap().as_str(), "cafe-pod-7");
        assert!(clusters[0].servers_of("system:serviceaccount:c:b").is_none());
    }

    #[test]
    fn a_mistake_is_named_and_gives_nobody_everything() {
        let good = json!({"account": "a/b", "everything": true});
        for (clusters, words) in [
            (vec![json!({"cafe": {"account": "a/b"}})], "cafe: give either"),
            (vec![json!({"cafe": {"account": "a/b", "store": ["x"]}})], "unknown field `store`"),
            (vec![json!({"cafe": {"account": "b", "grants": true}})], "NAMESPACE/NAME"),
            (vec![json!({"Cafe": good})], "Cafe-pod-0"),
            (vec![json!({"cafe": good, "till": good})], "a/b is listed twice"),
            (vec![json!({"cafe": good}); 2], "two clusters"),
        ] {
            let said = parsed(&clusters).err().unwrap().to_string();
            assert!(said.contains(words), "{said}");
        }
    }
}
