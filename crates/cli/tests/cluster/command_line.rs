//! The command line's usability: help, settings, exit codes and errors that say what to do.

use std::fs;

use tempfile::TempDir;

use crate::harness::{Cluster, LEASE, inforce};

fn subcommands(help: &str) -> Vec<String> {
    let listed = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let lines = listed.take_while(|line| !line.is_empty()).filter(|line| !line.starts_with("   "));
    let names = lines.filter_map(|line| line.split_whitespace().next());
    names.filter(|name| *name != "help").map(str::to_owned).collect()
}

#[tokio::test]
async fn every_command_has_an_example_and_completions() {
    let mut commands = subcommands(&inforce("--help").run().await.succeeded());
    assert!(commands.len() > 20, "{commands:?}");
    for shell in ["bash", "zsh", "fish"] {
        let script = inforce("completions").arg(shell).run().await.succeeded();
        assert!(commands.iter().all(|command| script.contains(command)));
    }
    while let Some(command) = commands.pop() {
        let help = inforce(&command).arg("--help").run().await.succeeded();
        let below = subcommands(&help);
        let has_example = help.contains("Example") && help.contains(&format!("inforce {command}"));
        assert!(has_example || !below.is_empty(), "`{command} --help` has no example");
        if !has_example {
            commands.extend(below.iter().map(|name| format!("{command} {name}")));
        }
    }
}

#[tokio::test]
async fn a_flag_beats_a_variable_which_beats_the_file() {
    let home = TempDir::new().unwrap();
    let file = "ca = 'for-all'\n[cert.init]\nca = 'from-file'\n";
    fs::write(home.path().join("inforce.toml"), file).unwrap();
    let init = |flags: &str| {
        inforce(&format!("cert init --json --config inforce.toml {flags}")).within(home.path())
    };
    assert_eq!(init("").run().await.json()["ca"], "from-file");
    assert_eq!(init("").env("INFORCE_CA", "variable").run().await.json()["ca"], "variable");
    assert_eq!(init("--ca flag").env("INFORCE_CA", "x").run().await.json()["ca"], "flag");
    let show = inforce("cert init --ca other").env("INFORCE_JSON", "1").within(home.path());
    assert_eq!(show.run().await.json()["ca"], "other");
    let issue = inforce("cert issue node a --out a").env("INFORCE_CONFIG", "inforce.toml");
    issue.within(home.path()).run().await.ended(1, "for-all");

    for (file, words) in [("leese = '1s'", "leese"), ("[agnet]", "agnet"), ("=", "line 1")] {
        fs::write(home.path().join("inforce.toml"), file).unwrap();
        init("").run().await.ended(2, words);
    }
}

#[tokio::test]
async fn a_setting_satisfies_a_flag_that_requires_it_and_requires_what_its_flag_does() {
    let home = TempDir::new().unwrap();
    let node = "node --tls none --data d --listen 127.0.0.1:1 --http 127.0.0.1:2 --token-file t";
    let issuer = "oidc-issuer = 'https://a.example'";
    let audience = "oidc-audience = 'inforce'";
    let cases = [
        (audience, format!("{node} --oidc-issuer https://a.example"), 1, "cannot use none"),
        (issuer, node.into(), 2, "--oidc-audience"),
        ("http-cert = 'cert.pem'", node.into(), 2, "--http-key"),
        ("replay = true", "restore none --until 1h --tls t --peer a=b:1".into(), 2, "none"),
        ("replay = false", "restore none --until 1h --tls t --peer a=b:1".into(), 2, "--replay"),
        ("store = 's'", "check --context {} --cache none -- a:1 b c:1".into(), 75, "no cache"),
    ];
    for (file, line, code, words) in cases {
        fs::write(home.path().join("inforce.toml"), file).unwrap();
        let command = inforce(&line).env("INFORCE_CONFIG", "inforce.toml").within(home.path());
        command.run().await.ended(code, words);
    }
}

#[tokio::test]
async fn an_agent_runs_from_a_config_file_alone() {
    let cluster = Cluster::start(0).await;
    let server = cluster.plan_server(&cluster.config().server).unwrap();
    let nodes: Vec<String> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let tls = &server.tls;
    let cache = &server.cache;
    let data = &server.data;
    let file =
        format!("tls = {tls:?}\ncache = {cache:?}\nnode = {nodes:?}\n[agent]\ndata = {data:?}");
    fs::write(cluster.dir().join("server.toml"), file).unwrap();
    let _agent = cluster.inforce("agent --config server.toml").spawn();
    let check = cluster.inforce("check ana read ward/4 --wait 30s --config server.toml");
    check.run().await.ended(1, "deny");
    cluster.inforce("doctor --config server.toml").run().await.ended(0, "server-1.cache.inforce");
    let second = cluster.inforce("agent --config server.toml --cache other/cache").run().await;
    assert_eq!(second.stderr.matches("another process is using").count(), 1, "{}", second.stderr);
}

#[tokio::test]
async fn mistakes_are_told_apart_from_refusals() {
    let cases = [
        ("check ana read --cache nowhere", 2, "RESOURCE"),
        ("check ana read ward/4", 2, "--cache"),
        ("check ana read ward/4 --cache nowhere", 75, "is the agent running?"),
        ("check ana read ward/4 --cache nowhere --json", 75, r#""decision":"refused""#),
        ("revoke ana read ward/4", 2, "--cluster"),
        ("status --cluster nowhere", 2, "inforce up"),
        ("status --url http://127.0.0.1:1", 2, "--token-file"),
        ("up --lease 3s", 2, "2s"),
    ];
    for (line, code, words) in cases {
        inforce(line).run().await.ended(code, words);
    }
    let revoke = inforce("revoke ana read ward/4 --url http://127.0.0.1:1 --timeout 100ms --json");
    revoke.env("INFORCE_TOKEN", "t").run().await.ended(75, r#""outcome":"not_applied""#);
}

#[tokio::test]
async fn each_kind_of_change_has_a_command() {
    // On a busy machine, a write may pass by a cache whose lease adapts.
    let cluster = Cluster::start_with_lease(1, Some(LEASE.try_into().unwrap())).await;
    let story = [
        ("define-role carer read annotate", 1),
        ("grant nurses carer ward/4 --expires 12h --reason rota", 1),
        ("join ana nurses", 1),
        ("set-parent chart/17 ward/4", 0),
        ("suspend nurses", 1),
        ("resume nurses", 0),
        ("unset-parent chart/17 ward/4", 1),
        ("set-parent chart/17 ward/4", 0),
        ("leave ana nurses", 1),
        ("grant ana read chart/17", 0),
        ("revoke-all ana", 1),
    ];
    for (line, code) in story {
        cluster.inforce(line).run().await.ended(0, "on 1 cache");
        let check =
            cluster.inforce("check ana read chart/17 --cache").arg(&cluster.server(0).cache);
        assert_eq!(check.run().await.code, Some(code), "after {line}");
    }
}

#[tokio::test]
async fn status_is_a_table_or_json_and_no_secret_is_shown_anywhere() {
    let cluster = Cluster::start(2).await;
    let status = cluster.inforce("status --json").run().await.json();
    assert!(status["in_force"].as_u64().unwrap() <= status["committed"].as_u64().unwrap());
    let table = cluster.inforce("status").run().await.succeeded();
    for words in [&format!("{} leads", status["leader"].as_str().unwrap()), "node-3", "server-2"] {
        assert!(table.contains(words), "{table}");
    }
    let help = cluster.inforce("status --help").env("INFORCE_TOKEN", cluster.token()).run().await;
    let logs = cluster.nodes().iter().map(|node| fs::read_to_string(node.log()).unwrap());
    let argvs = cluster.nodes().iter().map(|node| node.argv().join(" "));
    for text in logs.chain(argvs).chain([table, help.succeeded()]) {
        assert!(!text.contains(cluster.token()), "{text}");
    }
}

#[tokio::test]
async fn a_forgotten_variable_cannot_send_a_change_to_another_cluster() {
    let cluster = Cluster::start(0).await;
    let revoke = cluster.inforce("revoke ana read ward/4").env("INFORCE_URL", "http://127.0.0.1:1");
    revoke.run().await.ended(2, "no node of --cluster");
}

#[tokio::test]
async fn init_is_refused_where_there_is_a_cluster() {
    let cluster = Cluster::start(0).await;
    let peers: Vec<String> = cluster.node_addresses().iter().map(ToString::to_string).collect();
    let init = format!("init --tls tls/operator --peer {}", peers.join(","));
    cluster.inforce(&init).run().await.ended(1, "has a log already");
}

#[tokio::test]
async fn a_name_that_looks_like_a_request_for_help_does_not_exit_with_0() {
    for line in [
        "check mallory read -h --cache nowhere",
        "check --help read chart --cache nowhere",
        "check help read -h",
        "revoke -h read chart",
        "suspend -hugo",
    ] {
        inforce(line).run().await.ended(2, "put `--` before names");
    }
    inforce("check --cache nowhere -- mallory read -h").run().await.ended(75, "refused");
    for line in ["-h", "check -h", "store create --help", "help check", "store help create"] {
        inforce(line).run().await.ended(0, "Usage");
    }
    // With its cluster in a variable, a script's `suspend "$name"` has no other argument.
    for variable in ["INFORCE_CLUSTER", "INFORCE_URL"] {
        for line in ["suspend -h", "revoke-all --help", "admin dismiss -h"] {
            inforce(line).env(variable, "nowhere").run().await.ended(2, "Usage");
        }
        for line in ["help suspend", "revoke -h", "status -h"] {
            inforce(line).env(variable, "nowhere").run().await.ended(0, "Usage");
        }
    }
}

#[tokio::test]
async fn output_that_cannot_be_written_changes_no_exit_code() {
    let cluster = Cluster::start(1).await;
    let allowed =
        format!("check ana read ward/4 --wait 30s --cache {}", cluster.server(0).cache.display());
    for (line, code) in [
        ("grant ana read ward/4", 0),
        ("admin appoint ana", 0),
        (&allowed, 0),
        ("check ana read ward/4 --cache nowhere", 75),
    ] {
        let full = fs::File::create("/dev/full").unwrap();
        cluster.inforce(line).stdout(full).run().await.ended(code, "cannot print the result");
    }
}
