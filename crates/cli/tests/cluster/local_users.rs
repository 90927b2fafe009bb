//! A server's other users can neither ask its agent nor supply its region.
//!
//! Acting as another user takes root, or `sudo` without a password.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use reqwest::Method;
use tokio::process::Command;

use crate::harness::{BINARY, Cluster, eventually, http, reader};

/// The routes that reveal no grant.
const OPEN_ROUTES: [&str; 9] = [
    "/.well-known/authzen-configuration",
    "/.well-known/authzen-configuration/stores/store",
    "/healthz",
    "/metrics",
    "/readyz",
    "/stores",
    "/stores/store",
    "/stores/store/rest",
    "/v1/openapi.json",
];

/// What `script` prints when root runs it in `dir`.
async fn as_root(dir: &Path, script: &str) -> String {
    let sudo: &[&str] = if rustix::process::geteuid().is_root() { &[] } else { &["sudo", "-n"] };
    let mut command = Command::new("env");
    let ran =
        command.args(sudo).args(["sh", "-ec", script]).current_dir(dir).output().await.unwrap();
    let printed = String::from_utf8([ran.stdout, ran.stderr].concat()).unwrap();
    assert!(ran.status.success(), "{script}: {printed}");
    printed
}

/// Runs the rest of a line as `user`, with `group` beside their own. Each test has its own users.
fn as_user(user: u32, group: u32) -> String {
    format!("setpriv --reuid {user} --regid {user} --groups {group}")
}

async fn status(who: &str, method: &str, url: &str) -> String {
    let check = serde_json::to_string(&reader("ana")).unwrap();
    let curl = "curl -q --silent --noproxy '*' --output /dev/null --write-out '%{http_code}'";
    as_root(Path::new("/"), &format!("{who} {curl} -X {method} --data '{check}' {url}")).await
}

fn chmod(path: impl AsRef<Path>, mode: u32) {
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

#[tokio::test]
async fn on_loopback_only_a_user_who_may_read_the_region_can_ask_by_any_route() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let url = server.url.as_deref().unwrap();
    let regions = server.cache.parent().unwrap();
    chmod(regions, 0o755);
    let stranger = as_user(61_001, 61_001);
    let worker = as_user(61_001, server.cache.metadata().unwrap().gid());

    let table = inforce_agent::routing_table().replace(['{', '}', '*'], "");
    let mut open = BTreeSet::new();
    for path in table.split('"').filter(|it| it.starts_with('/') && !it.contains("fallback")) {
        for method in ["GET", "POST"] {
            let status = status(&stranger, method, &format!("{url}{path}")).await;
            if !["401", "405"].contains(&&*status) && path != "/" {
                open.insert(path);
            }
        }
    }
    assert_eq!(Vec::from_iter(open), OPEN_ROUTES);

    let check = format!("{url}/v1/check");
    for (who, expected) in [(&worker, "200"), (&stranger, "401"), (&worker, "200")] {
        assert_eq!(status(who, "POST", &check).await, expected, "{who}");
    }
    chmod(regions, 0o700);
    assert_eq!(status(&worker, "POST", &check).await, "401");
}

#[tokio::test]
async fn a_web_page_cannot_ask_under_its_own_name_but_a_proxy_can() {
    let cluster = Cluster::start(1).await;
    let url = cluster.server(0).url.clone().unwrap();
    cluster.write([reader("ana").grant()]).await;
    let status = async |path: &str, host: &str, headers: &[&str]| {
        let request = http(Method::POST, format!("{url}/v1/{path}"))
            .json(&reader("ana"))
            .header("host", host)
            .header("inforce-subject", "ana")
            .header("inforce-action", "read")
            .header("inforce-resource", "ward/4");
        let request = headers.iter().fold(request, |request, &name| request.header(name, "true"));
        request.send().await.unwrap().status()
    };
    for path in ["check", "forward-auth"] {
        for host in ["localhost", "LocalHost:7480", "127.0.0.2", "[::1]:7480"] {
            assert_eq!(status(path, host, &["user-agent"]).await, 200, "{host}");
        }
        for host in ["page.example", "localhost.example", "127.0.0.1.example:7480"] {
            assert_eq!(status(path, host, &[]).await, 401, "{host}");
        }
    }
    for (host, mark) in [("agent", "x-nothing"), ("wards.example", "x-envoy-internal")] {
        assert_eq!(status("forward-auth", host, &[mark]).await, 200);
        assert_eq!(status("check", host, &[mark]).await, 401);
        assert_eq!(status("forward-auth", host, &[mark, "user-agent"]).await, 401);
        assert_eq!(status("forward-auth", host, &[mark, "accept-encoding"]).await, 401);
    }
}

#[tokio::test]
async fn an_agent_starts_only_in_a_directory_that_nobody_else_can_change() {
    let cluster = Cluster::start(1).await;
    let server = cluster.server(0);
    let region = cluster.dir().join("shm/inforce/cache");
    server.stop().await;
    server.edit_argv(|argv| {
        let flag = argv.iter().position(|it| it == "--cache").unwrap();
        argv[flag + 1] = region.display().to_string();
        argv.splice(..0, ["sh", "-c", r#"umask 0 && exec "$0" "$@""#].map(String::from));
    });
    for (scene, words) in [
        ("mkdir inforce; chown 61002 inforce", "inforce belongs to user 61002"),
        ("mkdir -m 770 inforce", "may write to"),
        ("mkdir -m 1777 inforce; ln -s x inforce/cache; chown -h 61002 inforce/*", "cache belongs"),
        ("chmod -t .", "may write to"),
        ("chown 61002 .", "shm belongs to user 61002"),
        ("mkdir own; ln -s own inforce; chown -h 61002 inforce", "inforce belongs to user 61002"),
        ("mkdir -p open/own; chmod 777 open; ln -s ../shm/open/own inforce", "may write to"),
    ] {
        as_root(cluster.dir(), &format!("umask 22; mkdir -m 1777 shm; cd shm; {scene}")).await;
        server.start().unwrap();
        eventually("it ends or serves", async || !server.is_running() || region.exists()).await;
        let said = server.log_tail();
        assert!(said.trim_end().lines().last().unwrap().contains(words), "{scene}: {said}");
        as_root(cluster.dir(), "rm -r shm").await;
    }

    server.start().unwrap();
    eventually("there is a region", async || region.exists()).await;
    let modes = region.ancestors().take(3).map(|it| it.metadata().unwrap().mode() & 0o7777);
    assert_eq!(Vec::from_iter(modes), [0o640, 0o750, 0o755]);
}

/// A second name for a live region stands for that of another user's own cluster.
#[tokio::test]
async fn a_worker_refuses_a_region_that_a_stranger_could_have_put_there() {
    const AGENTS: &str = "chown -R 61003:61005 shm/inforce";
    let cluster = Cluster::start(1).await;
    let region = cluster.server(0).cache.clone();
    let regions = region.parent().unwrap();
    cluster.write([reader("ana").grant()]).await;
    chmod(regions, 0o755);
    // By its descriptor, since the worker's user may not reach the binary's directory.
    let check = "/proc/self/fd/3 check ana read ward/4 --cache shm/inforce/cache";
    let worker = format!("{} {check} 3<'{BINARY}'", as_user(61_004, 61_005));
    for (scene, is_sound) in [
        (AGENTS, true),
        (&format!("{AGENTS}; mv shm/inforce shm/real; ln -s real shm/inforce"), true),
        ("chown -R 61003:61003 shm/inforce; chmod 644 shm/inforce/cache", false),
        (&format!("{AGENTS}; chown 61006 shm/inforce/cache"), false),
        (&format!("{AGENTS}; chmod 660 shm/inforce/cache"), false),
        (&format!("{AGENTS}; chmod 770 shm/inforce"), false),
        (&format!("{AGENTS}; chown 0 shm/inforce; chmod 1777 shm/inforce"), true),
        ("chmod 1777 shm/inforce; chown 61003:61003 shm/*/cache; chmod 644 shm/*/cache", false),
        (&format!("{AGENTS}; chmod -t shm"), false),
    ] {
        let script = format!(
            "mkdir -m 1777 shm; mkdir -m 755 shm/inforce
            chmod 640 {region:?}; ln {region:?} shm/inforce/cache
            {scene}
            {worker} && echo 'it allowed'
            rm -r shm"
        );
        let said = as_root(regions, &script).await;
        let expected = if is_sound { "it allowed" } else { "another user could have put it there" };
        assert!(said.contains(expected), "{scene}: {said}");
    }
}

#[tokio::test]
async fn root_believes_whoever_came_first_only_by_its_group_or_as_the_packages_account() {
    let cluster = Cluster::start(1).await;
    let region = cluster.server(0).cache.clone();
    cluster.write([reader("ana").grant()]).await;
    for (group, account, is_sound) in
        [(61_009, 61_009, false), (61_008, 61_009, true), (61_009, 61_007, true)]
    {
        let check = format!("'{BINARY}' check ana read ward/4 --cache shm/inforce/cache");
        let script = format!(
            "mkdir -m 1777 shm; mkdir -m 755 shm/inforce; ln {region:?} shm/inforce/cache
            chown -R 61007:61008 shm/inforce
            echo inforce:x:{account}:{account}::/:/bin/false > shm/passwd
            unshare --mount sh -ec \"mount --bind shm/passwd /etc/passwd
                setpriv --groups {group} {check}\" && echo 'it allowed'
            rm -r shm"
        );
        let said = as_root(region.parent().unwrap(), &script).await;
        let expected = if is_sound { "it allowed" } else { "another user could have put it there" };
        assert!(said.contains(expected), "group {group} and account {account}: {said}");
    }
}
