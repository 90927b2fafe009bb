//! A relay's certificate: it proves a name and a site, and only the authority can make one.

use inforce_link::{
    Acceptor, Authority, CA_FILE, CERT_FILE, Credentials, Dialer, Generation, Identity, Issuer,
    KEY_FILE, Purpose, new_key,
};
use tempfile::TempDir;
use tokio::net::TcpListener;

const RELAY: &str = "one.east.relay.inforce";

struct World(TempDir, Authority);

impl World {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::create(&dir.path().join("ca")).unwrap();
        Self(dir, authority)
    }

    fn member(&self, identity: &str) -> Credentials {
        let dir = self.0.path().join(identity);
        self.1.issue(&identity.parse().unwrap(), Authority::DEFAULT_LIFETIME, &dir).unwrap();
        Credentials::load(dir).unwrap()
    }

    /// Whether a server takes the holder of `credentials` for the relay `name` of `site`.
    async fn passes_for(&self, credentials: Credentials, name: &str, site: &str) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let dialer = Dialer::new(self.member("web.cache.inforce"), Vec::new());
        let name = name.parse().unwrap();
        let site = site.parse().unwrap();
        let dialed = dialer.dial_relay(name, site, &address, Purpose::Lease);
        let accepted =
            async { Acceptor::new(credentials).accept(listener.accept().await.unwrap().0).await };
        tokio::join!(dialed, accepted).0.is_ok()
    }
}

#[tokio::test]
async fn a_relay_passes_only_under_its_own_name_and_site() {
    let world = World::new();
    assert!(world.passes_for(world.member(RELAY), "one", "east").await);
    assert!(!world.passes_for(world.member(RELAY), "one", "west").await);
    assert!(!world.passes_for(world.member(RELAY), "two", "east").await);
    assert!(!world.passes_for(world.member("one.cache.inforce"), "one", "east").await);
}

#[tokio::test]
async fn a_nodes_issuer_can_make_no_relay() {
    let world = World::new();
    let node = world.member("a.node.inforce");
    let key = new_key().unwrap();
    let relay: Identity = RELAY.parse().unwrap();
    let issuer = Issuer::of(&node).unwrap();
    let chain =
        issuer.sign(&relay, Generation::default(), false, &key, Authority::DEFAULT_LIFETIME);
    let dir = world.0.path();
    std::fs::write(dir.join(CERT_FILE), chain.unwrap()).unwrap();
    std::fs::write(dir.join(KEY_FILE), key.serialize_pem()).unwrap();
    std::fs::copy(node.dir().join(CA_FILE), dir.join(CA_FILE)).unwrap();
    assert!(!world.passes_for(Credentials::load(dir).unwrap(), "one", "east").await);
}

#[test]
fn a_relays_name_has_exactly_one_site() {
    assert_eq!(RELAY.parse::<Identity>().unwrap().to_string(), RELAY);
    for name in ["one.relay.inforce", "one.a.b.relay.inforce", "*.east.relay.inforce"] {
        assert!(name.parse::<Identity>().is_err(), "{name}");
    }
}
