//! `inforce setup`, and the operator's pages, followed to the letter on new Debian machines.

use std::time::Duration;
use std::{env, fs};

use inforce_link::{Credentials, Placement};
use tempfile::TempDir;
use tokio::process::Command;

use crate::harness::{Page, Shell, inforce};

/// The deployment page's machines, the one that later replaces a node, and the relays of a site.
const HOSTS: &str = "node-1 node-2 node-3 node-4 node-5 node-6 web-1 web-2 east-1 east-2";

const PATIENCE: Duration = Duration::from_mins(10);

/// What the test's own commands, between those of the pages, may call.
const HELPERS: &str = r#"
eventually() { for _ in {1..300}; do "$@" &>/tmp/last && return; sleep 0.2; done; cat /tmp/last; false; }
answers() { ssh $1 inforce check $2 read ward/4 --config /etc/inforce/server.toml | grep "^$3"; }
everywhere() { for server in web-{1,2}; do eventually answers $server $1 $2; done; }
pids() { for host in node-{1..5} web-{1,2}; do ssh $host "systemctl show --value -p MainPID 'inforce-[na]*'"; done | grep .; }
"#;

#[tokio::test]
#[ignore = "needs root and the packages: `cargo xtask test deploy-pages` runs it"]
async fn the_operators_pages_work_as_printed() {
    let mut runbook = Page::of(include_str!("../../../../docs/runbook.md"));
    let mut nodes = Page::of(include_str!("../../../../docs/nodes.md"));
    let mut backups = Page::of(include_str!("../../../../docs/backups.md"));
    let mut certificates = Page::of(include_str!("../../../../docs/certificates.md"));
    let mut admin = boot().await;

    Page::of(include_str!("../../../../deploy/README.md")).whole().replay(&mut admin).await;
    admin.run("inforce grant bo read ward/4; inforce grant cy read ward/4").await;
    run_a_guard(&mut admin).await;
    runbook.take("Runbook").replay(&mut admin).await;
    admin.run("ip route add 10.20.0.0/16 via 10.10.0.1").await;
    runbook.take("A network that loses packets").replay(&mut admin).await;
    backups.take("Backups").replay(&mut admin).await;
    rotate_keys(&mut admin, &mut certificates).await;
    add_a_site(&mut admin).await;
    restart_everything(&mut admin, &mut runbook, &mut nodes).await;
    lose_every_disk(&mut admin, &mut runbook).await;
    lose_two_nodes(&mut admin, &mut nodes).await;
    // L5: for 2 s after a change of roster, the nodes cannot be sure that every session has closed.
    admin.run("sleep 3").await;
    admin.run("everywhere cy allow; inforce revoke cy read ward/4; everywhere cy deny").await;
    admin.run("ssh web-1 systemctl is-active inforce-probe").await;
    admin.exit().await;

    // Only a test's own log can write such an entry, so poison.rs runs this section.
    runbook.take("An entry that crashes every node");
    [runbook, nodes, backups, certificates].iter().for_each(Page::assert_nothing_is_left);
}

/// A shell on the operator's machine, in a directory that holds the packages.
async fn boot() -> Shell {
    let boot = env::var("BOOT").expect("BOOT is the start of a command line for boot.sh");
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{boot} bash {HOSTS}")]);
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let mut admin = Shell::start(command.current_dir(root), PATIENCE);
    admin.run(HELPERS).await;
    let booted = "systemctl is-system-running --wait";
    admin.run(&format!("for host in {HOSTS}; do eventually ssh $host {booted}; done")).await;
    admin.run(&format!("eventually {booted}; cd; cp /media/dist/*.deb .")).await;
    admin
}

/// The unit runs with the manual's files. No application listens, so a request that is allowed gets a 502.
async fn run_a_guard(admin: &mut Shell) {
    let blocks = include_str!("../../../../docs/guard.md").split("```");
    let files = blocks.filter_map(|it| it.strip_prefix("toml")).zip(["wards-routes", "wards"]);
    for (text, name) in files {
        let text = text.replace('\n', "\\n");
        let copy = format!("printf '{text}' | ssh web-1 'cat >/etc/inforce-guard/{name}.toml'");
        admin.run(&copy).await;
    }
    let script = r#"ssh web-1 systemctl enable --now inforce-guard@wards
        ask() { printf 'GET /wards/4 HTTP/1.0\r\nX-User: %s\r\n\r\n' $1 | ssh web-1 'exec 3<>/dev/tcp/127.0.0.1/7490; cat >&3; cat <&3'; }
        gets() { ask $1 | grep "^HTTP/1.0 $2"; }
        eventually gets bo 502; eventually gets di 403
        ssh web-1 systemctl kill --signal=KILL inforce-guard@wards; eventually gets di 403
        ssh web-1 systemctl show -p NFileDescriptorStore inforce-guard@wards | grep =1
        ssh web-1 systemctl disable --now inforce-guard@wards
        ssh web-1 'grep -l deny $(find /var/log/inforce-guard/wards -type f -user inforce-guard)'"#;
    admin.run(script).await;
}

async fn rotate_keys(admin: &mut Shell, certificates: &mut Page<'_>) {
    let keys = "ssh node-5 cat /etc/inforce/tls/key.pem | cksum
        ssh web-2 cat /var/lib/inforce-agent/tls/key.pem | cksum";
    let before = admin.run(keys).await;
    certificates.take("Renewing").replay(admin).await;
    certificates.take("Issuing and revoking").replay(admin).await;
    certificates.take("Enrolling servers").replay(admin).await;
    assert_all_differ(&before, &admin.run(keys).await);
    admin.run("everywhere cy allow").await;
}

/// web-2 stays in that site through all that follows.
async fn add_a_site(admin: &mut Shell) {
    Page::of(include_str!("../../../../docs/sites.md")).whole().replay(admin).await;
    let is_whole = "is_whole() { inforce status | grep -c 'east-[12] *east *current' | grep 2; }
        follows() { inforce status | grep '^web-2 *current .* east-[12]'; }
        eventually is_whole; eventually follows; everywhere cy allow";
    admin.run(is_whole).await;
}

async fn restart_everything(admin: &mut Shell, runbook: &mut Page<'_>, nodes: &mut Page<'_>) {
    nodes.take("Restarting").replay(admin).await;
    let before = admin.run("pids").await;
    runbook.take("An upgrade").replay(admin).await;
    assert_all_differ(&before, &admin.run("pids").await);
    admin.run("everywhere cy allow").await;
}

async fn lose_every_disk(admin: &mut Shell, runbook: &mut Page<'_>) {
    // The archive misses the suspension that the runbook's operator has to repeat.
    let disaster = "systemctl stop inforce-archive inforce-backup.timer inforce-backup
        inforce suspend bo
        for node in node-{1..5}; do ssh $node systemctl stop inforce-node; done
        for node in node-{1..5}; do
          ssh $node 'rm -r /var/lib/inforce/*; systemctl start inforce-node'
        done";
    admin.run(disaster).await;
    runbook.take("A restore").replay(admin).await;
    admin.run("everywhere bo deny; everywhere cy allow; systemctl is-active inforce-archive").await;
}

/// Two machines die, and a third reboots, which empties its /run.
async fn lose_two_nodes(admin: &mut Shell, nodes: &mut Page<'_>) {
    let disaster = "for node in node-{3..5}; do ssh $node systemctl stop inforce-node; done
        ssh node-3 'rm /run/inforce-node/*; systemctl start inforce-node'
        is_advised() { inforce status 2>&1 | grep 'inforce excuse'; }
        eventually is_advised";
    admin.run(disaster).await;
    nodes.take("A node that waits").replay(admin).await;
    admin.run("everywhere cy allow; ssh node-4 systemctl start inforce-node").await;
    admin.run("inforce strike-off unknown-servers").await;
    let said = nodes.take("Adding, removing and replacing").replay(admin).await;
    assert!(said.contains("The roster is node-1, node-2, node-3, node-4, node-6."), "{said}");
}

#[track_caller]
fn assert_all_differ(before: &str, after: &str) {
    let differ = before.lines().zip(after.lines()).filter(|(before, after)| before != after);
    assert_eq!(differ.count(), before.lines().count().max(1), "{before}\n{after}");
}

#[tokio::test]
async fn setting_up_again_changes_the_addresses_and_keeps_every_key_and_edit() {
    let home = TempDir::new().unwrap();
    let setup = async |nodes| inforce(&format!("setup . {nodes}")).within(home.path()).run().await;
    let read = |file| fs::read_to_string(home.path().join(file)).unwrap();
    let secrets =
        || ["ca/ca.pem", "operator/key.pem", "a/tls/key.pem", "nodes/root.token"].map(read);
    setup("a b").await.succeeded();
    let before = secrets();
    let edit = "# Ours.\ncaches-per-server = 9\n";
    fs::write(home.path().join("nodes/node.toml"), read("nodes/node.toml") + edit).unwrap();

    setup("a c=::1").await.succeeded();
    assert_eq!(secrets(), before);
    assert!(read("nodes/node.toml").ends_with(edit));
    for file in ["nodes/node.toml", "servers/server.toml", "operator.toml"] {
        let settings = read(file);
        assert!(settings.contains(r#"["a=a:7400", "c=[::1]:7400"]"#), "{settings}");
        assert!(settings.contains(r#"["https://a:7401", "https://[::1]:7401"]"#), "{settings}");
    }
    setup("a=10.0.0.1:7400").await.ended(2, "no port");
    // Its key would be copied to every server.
    setup("a servers").await.ended(2, "cannot be called");
}

#[tokio::test]
async fn a_sites_settings_follow_the_common_ones_and_outlast_a_run_that_does_not_name_it() {
    let home = TempDir::new().unwrap();
    let setup = async |line| inforce(&format!("setup . {line}")).within(home.path()).run().await;
    let read = |file| fs::read_to_string(home.path().join(file)).unwrap();
    setup("a --relay east/e1 --relay east/e2=10.1.0.2 --separate-hosts east=no").await.succeeded();
    let edited = read("servers/server.toml").replace("10s", "7s");
    fs::write(home.path().join("servers/server.toml"), edited).unwrap();

    setup("a b --relay west/w1 --separate-hosts west=no").await.succeeded();
    let east: toml::Table = read("sites/east/server.toml").parse().unwrap();
    assert_eq!(east["site"].as_str(), Some("east"));
    assert_eq!(east["relay"], vec!["e1=e1:7400", "e2=10.1.0.2:7400"].into());
    assert_eq!(east["node"], vec!["a=a:7400", "b=b:7400"].into());
    assert_eq!(east["probe"]["every"].as_str(), Some("7s"));
    assert!(read("relays/relay.toml").contains("b=b:7400"));
    setup("a b --relay west/e1").await.ended(2, "the site east has a relay e1");
    setup("a b --relay west/a").await.ended(2, "a is a.node.inforce already");
}

#[tokio::test]
async fn only_a_yes_makes_a_sites_relays_witnesses_and_a_new_site_or_witness_needs_an_answer() {
    let home = TempDir::new().unwrap();
    let run = async |line: &str| inforce(line).within(home.path()).run().await;
    let setup = async |line| run(&format!("setup . a {line}")).await;
    let witnesses = || {
        let placement =
            |name: &str| Credentials::load(home.path().join(name)).map(|it| it.placement());
        let all = ["e1/tls", "e2/tls", "e3/tls", "e4/tls"];
        all.into_iter().filter(|it| placement(it).is_ok_and(|it| it == Placement::Separate)).count()
    };
    let question = "--separate-hosts east=yes or east=no";
    setup("--relay east/e1").await.ended(2, question);
    setup("--relay east/e1 --separate-hosts east=maybe").await.ended(2, "yes or no");
    setup("--relay east/e1 --separate-hosts east=yes").await.ended(2, "needs 3 relays");
    setup("--separate-hosts west=no").await.ended(2, "no site west");
    let crowded = "--relay east/e1=h --relay east/e2=h --relay east/e3 --separate-hosts east=yes";
    setup(crowded).await.ended(2, "the same host");
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 0);

    setup("--relay east/e1 --relay east/e2=::2 --separate-hosts east=no").await.succeeded();
    setup("--relay east/e1 --relay east/e2=::2 --relay east/e3").await.succeeded();
    assert_eq!(witnesses(), 0);
    setup("--separate-hosts east=yes").await.ended(0, "e3 gets a new certificate");
    setup("--relay east/e1 --relay east/e2=::2 --relay east/e3").await.succeeded();
    run("cert renew e1/tls --ca ca").await.succeeded();
    assert_eq!(witnesses(), 3);
    let relay = "relay --tls e1/tls --listen 127.0.0.1:0 --node a=127.0.0.1:1";
    run(&format!("{relay} --expect-separate-host false")).await.ended(2, "the same answer");

    setup("--relay east/e1 --relay east/e3 --relay east/e4").await.ended(2, question);
    setup("--relay east/e1 --relay east/e2=moved --relay east/e3").await.ended(2, question);
    setup("--separate-hosts east=no").await.succeeded();
    assert_eq!(witnesses(), 0);
}

#[tokio::test]
async fn a_node_that_moves_to_another_host_gets_a_certificate_for_that_host() {
    let home = TempDir::new().unwrap();
    let setup = async |node| inforce(&format!("setup . {node}")).within(home.path()).run().await;
    let certificate = || fs::read(home.path().join("a/tls/cert.pem")).unwrap();
    setup("a=old.example").await.succeeded();
    setup("a=0:0:0:0:0:0:0:1").await.ended(0, "a gets a new certificate for ::1");
    let moved = certificate();
    let (_, pem) = x509_parser::pem::parse_x509_pem(&moved).unwrap();
    let names = format!("{:?}", pem.parse_x509().unwrap().subject_alternative_name());
    assert!(names.contains("IPAddress") && names.contains("old.example"), "{names}");

    setup("a=::1").await.succeeded();
    assert_eq!(certificate(), moved);
}
