//! Changes the scopes of servers and relays, while the other lanes go on with their faults.

use anyhow::Result;
use inforce_api::{ScopeRequest, ScopeSpec, client::Error};
use inforce_checker::history::{Event, Held, Position, Reach, RelayFault, Rescoping};
use inforce_checker::ward::Ward;
use rand::{RngExt, seq::IndexedRandom};

use super::{Card, Lane, POLL, active_fault::ActiveFault};
use crate::verify::names;

#[derive(Clone, Copy)]
enum Victim {
    Server,
    /// It holds everything again afterwards, so that the other lanes find each site whole.
    Relay,
}

const DECK: &[Card<Victim>] = &[
    ("change a server's scope", Victim::Server),
    ("change a server's scope", Victim::Server),
    ("change a server's scope", Victim::Server),
    ("change a relay's scope", Victim::Relay),
];

/// `stores` is how many the workload has.
pub(super) async fn lane(mut lane: Lane<'_>, stores: Option<u8>) -> Result<()> {
    let mut hand = Vec::new();
    while let Some(stores) = stores
        && let Some((kind, victim)) = lane.deal(DECK, &mut hand)
    {
        lane.pause(500..2_500).await;
        match victim {
            Victim::Server => lane.rescope_server(kind, stores).await?,
            Victim::Relay => lane.rescope_relay(kind, stores).await?,
        }
    }
    Ok(())
}

impl Lane<'_> {
    async fn rescope_server(&mut self, kind: &str, stores: u8) -> Result<()> {
        let testbed = self.testbed;
        let _checkpoints_may_go = self.lock_scopes().await;
        let server = self.random.random_range(1..testbed.hosts.len());
        let name = &testbed.hosts[server].server.name;
        let mut fault = ActiveFault::begin(testbed, kind, Reach::Hampered(vec![server]), name);
        let request = ScopeRequest::new(vec![name.parse()?], None);
        let stores = self.random.random_ratio(7, 8).then_some(stores);
        let (position, scope) = fault.hold(true, self.set_any_scope(&request, stores)).await;
        let acknowledged = testbed.clock.now();
        testbed.event_log.record(&Event::Rescoping(Rescoping {
            server,
            position,
            acknowledged,
            scope,
        }));
        fault.over();
        Ok(())
    }

    async fn rescope_relay(&mut self, kind: &str, stores: u8) -> Result<()> {
        let testbed = self.testbed;
        let Some(relay) = testbed.fleet.relays().choose(&mut self.random) else { return Ok(()) };
        let _others_wait = self.links.sites.lock().await;
        let number = testbed.relay_names().iter().position(|it| *it == relay.name);
        let reach = RelayFault { relays: number.into_iter().collect(), ..RelayFault::default() };
        let mut fault = ActiveFault::begin(testbed, kind, Reach::Relays(reach), &relay.name);
        let request = ScopeRequest {
            relays: vec![relay.name.parse()?],
            ..ScopeRequest::new(Vec::new(), None)
        };
        self.set_any_scope(&request, Some(stores)).await;
        fault.hold(true, self.pause(1_000..4_000)).await;
        self.set_any_scope(&request, None).await;
        testbed.fleet.wait_for_relays(testbed.fleet.relays()).await?;
        fault.over();
        Ok(())
    }

    /// Gives the members of `request` some of so many `stores`, or else everything.
    async fn set_any_scope(
        &mut self,
        request: &ScopeRequest,
        stores: Option<u8>,
    ) -> (Position, Option<Held>) {
        let client = self.testbed.fleet.client();
        loop {
            let held = stores.map(|stores| Held {
                stores: (0..stores).filter(|_| self.random.random_ratio(2, 3)).collect(),
                grants: self.random.random_ratio(2, 3),
            });
            let drawn = ScopeRequest::new(request.servers.clone(), held.as_ref().map(spec));
            let drawn = ScopeRequest { relays: request.relays.clone(), ..drawn };
            loop {
                match client.set_scope(&drawn).await {
                    Ok(reply) => return (reply.position.0, held),
                    Err(error) if names_no_store(&error) => break,
                    Err(_) => tokio::time::sleep(POLL).await,
                }
            }
        }
    }
}

/// The workload deletes stores, and creates them again a little later.
fn names_no_store(error: &Error) -> bool {
    error.to_string().contains("no such store")
}

fn spec(held: &Held) -> ScopeSpec {
    let name = |&store: &u8| names::scope(Ward::store(store)).0?.parse().ok();
    ScopeSpec { stores: held.stores.iter().filter_map(name).collect(), grants: held.grants }
}
