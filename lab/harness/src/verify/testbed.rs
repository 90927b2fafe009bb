//! The cluster of a `verify` run on one machine, with its probes, writer and stall monitors.

use std::{
    fs::File,
    net::{Ipv4Addr, SocketAddr},
    os::unix::process::ExitStatusExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use inforce_api::{CacheState, Status};
use inforce_checker::history::{self, Event, Fault, Reach};
use inforce_checker::record::BEFORE_NEIGHBOURS;
use inforce_faults::{Datagrams, Network};
use inforce_local::{Config, Fleet, Process, Server, ServerConfig};
use inforce_protocol::{ClockSetting, LeaseLength};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::binaries::Build;
use crate::chance;
use crate::verify::{
    administrator::Administrator,
    clock::Clock,
    event_log::EventLog,
    flags::{Args, Layout},
    geography::Geography,
    holder::{Holder, SESSIONS},
    http_probe::HttpProbe,
    lease_monitor::LeaseMonitor,
    notice::Publisher,
    stall_monitors::StallMonitors,
};

/// This many servers have links that can be cut, a probe on the wire and a probe over HTTP.
/// All of those live in one process, which could not carry a whole fleet's.
pub(crate) const WIRED_SERVERS: usize = 8;
/// One agent in this many does not `--share`, so that both ways of loading are tested.
const LOADS_ALONE: usize = 4;
/// Short, so that a node or a cache that was away often finds the log compacted.
const SNAPSHOT_EVERY: &str = "1000";
const ROLL_CALL_EVERY: Duration = Duration::from_millis(500);
/// A node waits up to half of this for a relay that has just fallen silent.
const LOOK_TIMEOUT: Duration = Duration::from_secs(1);
const LEAVING_TIME: Duration = Duration::from_secs(30);

/// A server and its workers.
pub(crate) struct Host {
    pub(crate) server: Arc<Server>,
    pub(crate) workers: Vec<Process>,
}

pub(crate) struct Testbed {
    pub(crate) hosts: Vec<Host>,
    /// One more worker on each server that has HTTP, with the others as neighbours. The nemesis
    /// leaves these alone, so that they go on checking while their agents suffer.
    fallback_probes: Vec<Process>,
    pub(crate) fleet: Fleet,
    pub(crate) network: Arc<Network>,
    pub(crate) layout: Layout,
    geography: Geography,
    /// None if it adapts.
    pub(crate) lease: Option<Duration>,
    pub(crate) administrator: Arc<Administrator>,
    pub(crate) clock: Clock,
    pub(crate) event_log: EventLog,
    callers: Mutex<JoinSet<Result<()>>>,
    _stall_monitors: StallMonitors,
    lease_monitors: JoinSet<()>,
}

/// What every probe is told on its command line.
struct ProbeFlags<'a> {
    args: &'a Args,
    worker: PathBuf,
    /// Runs the last worker of each server. In an upgrade, it is of the newer build.
    last_worker: PathBuf,
    fleet: &'a Fleet,
    records: PathBuf,
    board: PathBuf,
    wire: SocketAddr,
    clock: Clock,
}

impl Testbed {
    /// Returns once every server answers.
    pub(crate) async fn set(args: &Args, dir: &Path) -> Result<Self> {
        let build = Build::find(args.binary.as_deref())?;
        let earlier = args.upgrade_from.as_deref().map(|it| Build::find(Some(it))).transpose()?;
        let Build { inforce, worker } = earlier.unwrap_or_else(|| build.clone());
        let has_neighbours = worker != inforce;
        let clock = Clock::start();
        let records = dir.join("records");
        println!("times count from {:.3}", clock.on_the_wall(history::Moment(0)));
        let event_log = EventLog::create(&records)?;
        let _stall_monitors = StallMonitors::start(dir, clock, &event_log)?;
        let network = Arc::new(Network::default());
        network.set_datagrams(Datagrams::Mangled);
        let fleet = start_fleet(args, &network, Config::new(inforce, dir)).await?;

        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let board = fleet.regions().join("board");
        let wire = listener.local_addr()?;
        let publisher = Publisher::start(args.load.wards, listener, Some(File::create(&board)?));
        let administrator = Administrator::new(fleet.client(), publisher, clock, event_log.clone());
        let probe_flags = ProbeFlags {
            args,
            worker,
            last_worker: build.worker,
            fleet: &fleet,
            records: if has_neighbours { records.clone() } else { records.join(BEFORE_NEIGHBOURS) },
            board,
            wire,
            clock,
        };
        let hosts: Vec<_> =
            (0..args.servers).map(|index| probe_flags.host(index)).collect::<Result<_>>()?;
        let fallback_probes =
            probe_flags.fallback_probes(if has_neighbours { &hosts } else { &[] });

        let layout = args.layout;
        let lease = args.lease.map(LeaseLength::get);
        let mut testbed = Self {
            hosts,
            fallback_probes,
            fleet,
            network,
            layout,
            geography: args.geography.clone(),
            lease,
            administrator,
            clock,
            event_log,
            callers: Mutex::default(),
            _stall_monitors,
            lease_monitors: JoinSet::new(),
        };
        let travel = args.geography.travel();
        let trusts_no_clock = args.clock == Some(ClockSetting::None);
        let setting = history::Stage {
            lease,
            nodes: args.nodes,
            servers: args.servers,
            travel,
            trusts_no_clock,
        };
        testbed.event_log.record(&Event::Staged(setting));
        testbed.monitor_leases();
        testbed.open(&records).await?;
        if args.holds {
            testbed.start_holders();
        }
        Ok(testbed)
    }

    fn monitor_leases(&mut self) {
        for (index, node) in self.fleet.nodes().iter().cloned().enumerate() {
            let client = self.fleet.client().only(index).with_timeout(LOOK_TIMEOUT);
            let servers = self.hosts.len();
            let event_log = self.event_log.clone();
            let relays = self.relay_names();
            let monitor =
                LeaseMonitor { node, client, servers, relays, clock: self.clock, event_log };
            self.lease_monitors.spawn(monitor.run());
        }
    }

    async fn open(&self, records: &Path) -> Result<()> {
        let began = self.clock.now();
        let hosts = 0..self.hosts.len();
        hosts.clone().flat_map(|host| self.processes(host)).try_for_each(Process::start)?;
        self.fallback_probes.iter().try_for_each(Process::start)?;
        timeout(self.fleet.config().timeout, self.all_current())
            .await
            .context("the caches did not all start")?;
        let span = self.clock.until_now(began);
        let reach = Reach::Hampered(hosts.collect());
        let start =
            Fault { kind: "start every server".into(), reach, span, held: span, fired: true };
        self.event_log.record(&Event::Fault(start));

        for (server, host) in self.hosts.iter().enumerate() {
            if let Some(url) = host.server.url.clone() {
                let records = records.to_owned();
                let administrator = self.administrator.clone();
                let clock = self.clock;
                let wait_ms = self.lease.map(|_| 0);
                let caller = HttpProbe { server, url, wait_ms, records, clock, administrator };
                self.callers.lock().spawn(caller.run());
            }
        }
        Ok(())
    }

    fn start_holders(&self) {
        self.event_log.record(&Event::Holding);
        for (server, host) in self.hosts.iter().enumerate() {
            let Some(url) = host.server.url.clone() else { continue };
            let event_log = self.event_log.clone();
            let administrator = self.administrator.clone();
            let holder = Holder { server, url, clock: self.clock, event_log, administrator };
            (0..SESSIONS).for_each(|_| _ = self.callers.lock().spawn(holder.clone().run()));
        }
    }

    async fn all_current(&self) {
        let expected: usize = (0..self.hosts.len()).map(|host| self.caches(host).len()).sum();
        let client = self.fleet.client();
        let current = |status: Status| {
            status.caches.iter().filter(|cache| cache.state == CacheState::Current).count()
        };
        while client.status().await.map_or(0, current) < expected {
            sleep(ROLL_CALL_EVERY).await;
        }
    }

    /// The processes of a server that hold its leases.
    pub(crate) fn caches(&self, host: usize) -> Vec<&Process> {
        match self.layout {
            Layout::Shared => vec![&self.hosts[host].server],
            Layout::Private => self.hosts[host].workers.iter().collect(),
        }
    }

    /// All the processes of a server.
    pub(crate) fn processes(&self, host: usize) -> Vec<&Process> {
        let Host { server, workers } = &self.hosts[host];
        let agent = (self.layout == Layout::Shared).then_some::<&Process>(server);
        agent.into_iter().chain(workers).collect()
    }

    /// Every relay, by the number that the checker knows it by. Those in the nodes come first.
    pub(crate) fn relay_names(&self) -> Vec<String> {
        let nodes = self.fleet.nodes().iter().map(|node| node.name.clone());
        nodes.chain(self.fleet.relays().iter().map(|relay| relay.name.clone())).collect()
    }

    pub(crate) fn hosts_of(&self, site: usize) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(move |&host| self.geography.site_of(host) == Some(site))
    }

    /// The servers of a server's site, and the members by whose links they all reach the nodes.
    pub(crate) fn with_its_site(&self, host: usize) -> (Vec<usize>, Vec<String>) {
        let site = self.geography.site_of(host);
        let hosts = site.map_or(vec![host], |site| self.hosts_of(site).collect());
        let relays = site.into_iter().flat_map(|site| self.fleet.relays_of(site));
        let wired = hosts.iter().filter(|&&host| host < WIRED_SERVERS);
        let servers = wired.map(|&host| self.hosts[host].server.name.clone());
        let members = servers.chain(relays.map(|relay| relay.name.clone())).collect();
        (hosts, members)
    }

    /// The servers that have only the nodes' own relays.
    pub(crate) fn hosts_without_a_site(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|&host| self.geography.site_of(host).is_none())
    }

    /// The servers whose agents share snapshots, and whose links to the nodes can be cut.
    pub(crate) fn wired_sharers(&self) -> impl Iterator<Item = usize> {
        self.hosts_without_a_site()
            .filter(|&host| host < WIRED_SERVERS && shares(self.layout, host))
    }

    /// Completes if a process ends in a way that the nemesis never asks for.
    pub(crate) async fn unexpected_exit(&self) -> anyhow::Error {
        let expected = [Signal::KILL, Signal::TERM].map(|signal| Some(signal.as_raw()));
        loop {
            let nodes = self.fleet.nodes().iter().map(|node| -> &Process { node });
            let relays = self.fleet.relays().iter().map(|relay| -> &Process { relay });
            let hosts = (0..self.hosts.len()).flat_map(|it| self.processes(it));
            for process in nodes.chain(relays).chain(hosts).chain(&self.fallback_probes) {
                if let Some(status) = process.exit_status()
                    && !(status.success() || expected.contains(&status.signal()))
                {
                    let log = process.log().display();
                    let words = process.log_tail();
                    return anyhow!("a process ended with {status}; {log} ends:\n{words}");
                }
            }
            sleep(ROLL_CALL_EVERY).await;
        }
    }

    /// Waits for the probes and HTTP probes, which leave when the administrator says it is over.
    pub(crate) async fn clear(&self) -> Result<()> {
        let callers = std::mem::take(&mut *self.callers.lock());
        callers.join_all().await.into_iter().collect::<Result<()>>()?;
        let deadline = Instant::now() + LEAVING_TIME;
        for worker in self.hosts.iter().flat_map(|host| &host.workers).chain(&self.fallback_probes)
        {
            worker.thaw();
            let left = worker.ended_by(deadline).await.is_some_and(|status| status.success());
            ensure!(left, "the worker that logs to {} did not finish", worker.log().display());
        }
        Ok(())
    }
}

async fn start_fleet(args: &Args, network: &Arc<Network>, base: Config) -> Result<Fleet> {
    let spare_nodes = 1;
    args.geography.lay(network, args.nodes + spare_nodes, args.servers)?;
    Fleet::start(Config {
        nodes: args.nodes,
        spare_nodes,
        sites: args.geography.sites,
        relays_per_site: args.geography.relays(),
        separate_hosts: args.geography.separate_hosts,
        clock: args.clock,
        longest_lease: args.lease,
        node_args: vec!["--snapshot-every".into(), SNAPSHOT_EVERY.into()],
        router: Some(network.clone()),
        proxied_nodes: true,
        proxied_relays: true,
        ..base
    })
    .await
}

fn shares(layout: Layout, host: usize) -> bool {
    layout == Layout::Shared && !host.is_multiple_of(LOADS_ALONE)
}

impl ProbeFlags<'_> {
    fn host(&self, index: usize) -> Result<Host> {
        let wired = index < WIRED_SERVERS;
        let http = wired && self.args.layout == Layout::Shared;
        let share = shares(self.args.layout, index).then(|| "--share=127.0.0.1:0".into());
        let args = share.into_iter().collect();
        let site = self.args.geography.site_of(index);
        let config = ServerConfig { lease: self.args.lease, site, http, proxied: wired, args };
        let server = self.fleet.plan_server(&config)?;
        let log = self.fleet.dir().join("logs").join(format!("{}-workers.log", server.name));
        let worker = |nth| {
            let program =
                if nth + 1 < self.args.workers { &self.worker } else { &self.last_worker };
            Process::new(self.argv(program, index, &server, wired && nth == 0), &log)
        };
        let workers = (0..self.args.workers).map(worker).collect();
        Ok(Host { server, workers })
    }

    fn fallback_probes(&self, hosts: &[Host]) -> Vec<Process> {
        let urls = hosts.iter().map_while(|host| host.server.url.as_ref());
        let flags: Vec<_> = urls.map(|url| format!("--fallback={url}")).collect();
        let log = self.fleet.dir().join("logs").join("fallback-workers.log");
        let probe = |(index, host): (usize, &Host)| {
            Process::new(
                [self.argv(&self.worker, index, &host.server, false), flags.clone()].concat(),
                &log,
            )
        };
        hosts.iter().take(flags.len()).enumerate().map(probe).collect()
    }

    fn argv(&self, program: &Path, index: usize, server: &Server, on_wire: bool) -> Vec<String> {
        let Args { checks, servers, workers, .. } = *self.args;
        let mut argv = vec![
            // Not a flag, which the probe of another `--binary` might refuse.
            "/usr/bin/env".into(),
            format!("INFORCE_PROBE_SEED={}", chance::random_range(0..u64::MAX)),
            program.display().to_string(),
            "verify".into(),
            "probe".into(),
            format!("--records={}", self.records.display()),
            format!("--server={}", index + 1),
            format!("--checks={}", checks.div_ceil((servers * workers) as u64)),
            format!("--round={}", self.args.round),
            format!("--epoch={}", self.clock.epoch),
        ];
        argv.splice(1..1, self.args.clock.map(|it| format!("{}={it}", ClockSetting::VARIABLE)));
        argv.push(match on_wire {
            true => format!("--administrator={}", self.wire),
            false => format!("--board={}", self.board.display()),
        });
        let lease = self.args.lease.map(|it| humantime::format_duration(it.get()));
        argv.extend(lease.map(|lease| format!("--lease={lease}")));
        match self.args.layout {
            Layout::Shared => argv.push(format!("--cache={}", server.cache.display())),
            Layout::Private => {
                argv.push(format!("--tls={}", server.tls.display()));
                argv.extend(self.fleet.node_addresses().iter().map(|it| format!("--node={it}")));
                argv.extend(server.routes.iter().map(|route| format!("--route={route}")));
                argv.extend(server.site.map(|site| format!("--site={site}")));
                argv.extend(server.relays.iter().map(|relay| format!("--relay={relay}")));
            }
        }
        argv
    }
}
