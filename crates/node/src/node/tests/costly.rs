//! What other requests wait for beside costly and large ones, counted in positions.

use futures_util::future::join_all;

use super::*;

/// Enough that no entry has the fuel to search them.
const GROUPS: usize = 60_000;

fn join(subject: &str, group: &str) -> Value {
    json!({"op": "join", "subject": subject, "group": group})
}

fn offboard(subject: &str) -> Value {
    json!([{"op": "revoke_all", "subject": subject}])
}

impl Node {
    async fn appoint(&self, name: &str) -> Actor {
        let rights = Rights { change: true, ..Rights::default() };
        let appoint =
            RightsChange::Appoint { name: name.parse().unwrap(), rights, directory: None };
        self.writer
            .announce(Actor::root(), Administration::Rights(appoint))
            .await
            .unwrap()
            .unwrap();
        let credential = Credential::Provider { expires_unix_ms: u64::MAX };
        Actor { name: name.parse().unwrap(), credential }
    }

    /// Puts each of `people` below [`GROUPS`] groups.
    async fn hire(&self, people: &[String]) {
        let groups = (0..GROUPS).map(|nth| join("staff", &format!("team-{nth}")));
        self.write(groups.chain(people.iter().map(|it| join(it, "staff"))).collect())
            .await
            .unwrap();
    }
}

/// Each search runs beside the log and beside the others, and needs no stage. So all that the log has
/// ahead of any of them is entries with bounded fuel.
#[tokio::test]
async fn a_costly_lock_out_waits_for_no_other_callers_search() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let people = Vec::from_iter((0..21).map(|nth| format!("leaver-{nth}")));
    node.hire(&people).await;
    let callers = join_all((0..20).map(async |nth| node.appoint(&format!("admin-{nth}")).await));
    let callers = Vec::from_iter(callers.await.into_iter().chain([Actor::root()]));

    let before = node.reader.catch_up().await.unwrap();
    let offboardings = callers.iter().zip(&people).map(|(by, it)| node.write_as(by, offboard(it)));
    let positions = join_all(offboardings).await;
    assert!(positions.iter().all(Result::is_ok), "{positions:?}");
    let entries = node.log().committed_after(before, Position(u64::MAX), usize::MAX);
    let commands = entries.into_iter().filter_map(|entry| match entry.body {
        Body::Proposed { command, .. } => Some(Command::decode(&command?).unwrap().0),
        _ => None,
    });
    let mut searched = 0;
    for command in commands {
        let is_guard =
            matches!(command, Command::Stage(inforce_state::stage::StageCommand::Guard { .. }));
        assert!(
            is_guard || !matches!(command, Command::Write { .. } | Command::Stage(_)),
            "{command:?}"
        );
        searched += usize::from(matches!(command, Command::Searched(_)));
    }
    assert!(searched >= people.len(), "{searched} were searched for beside the log");
    cluster.stop().await;
}

/// Each write changes what the large request has read, so G6 must hold the additions back.
#[tokio::test]
async fn a_staged_request_does_not_starve_beside_writes_that_spoil_its_plan() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let is_done = std::cell::Cell::new(false);
    let large = async {
        let joins = (0..GROUPS).map(|nth| join("ana", &format!("team-{nth}")));
        let changes = offboard("ana").as_array().unwrap().clone().into_iter().chain(joins);
        let written = timeout(TIMEOUT, node.write(changes.collect())).await;
        is_done.set(true);
        written.expect("it starves").unwrap()
    };
    let toggle = async |op: &str| {
        let change = json!([{"op": op, "subject": "ana", "action": "read", "resource": "ward"}]);
        node.write(change).await.unwrap()
    };
    let small = async {
        let mut positions = Vec::new();
        while !is_done.get() {
            positions.extend([toggle("grant").await, toggle("revoke").await]);
        }
        positions
    };
    let (large, small) = tokio::join!(large, small);
    assert!(small[0] < large);
    let is_member = node.reader.read(|it| it.ledger.is_member("ana", "team-7")).await;
    assert!(is_member.unwrap());
    cluster.stop().await;
}

#[tokio::test]
async fn a_providers_large_rename_is_staged() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let id = Id::random(Kind::User);
    let named = |name| json!({"userName": name}).as_object().unwrap().clone();
    let user = Revision::of_document(Kind::User, &named("ana")).unwrap();
    node.provision(&Operation::Create(id, user)).await;
    node.write((0..10_000).map(|nth| join("ana", &format!("team-{nth}"))).collect()).await.unwrap();
    let rename = Revision::of_replacement(Kind::User, &named("anna")).unwrap();
    let entries = node.provision(&Operation::Revise(id, rename)).await;
    let has_moved = node.reader.read(|it| it.ledger.is_member("anna", "team-7")).await;
    assert!(has_moved.unwrap());
    cluster.stop().await;
    let is_bounded = entries.iter().all(|(way, _)| *way != Way::Unmetered);
    assert!(is_bounded, "the rename is one entry that no fuel bounds");
}

/// Each suspension changes whom the offboarding must keep locked out, and none ever waits (G7).
#[tokio::test]
async fn an_offboarding_outlasts_lock_outs_that_spoil_each_plan_and_no_grant_fails_beside_it() {
    const PEOPLE: usize = 20_000;
    fn contractor(nth: usize) -> String {
        format!("contractor-{nth}")
    }
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let firm = |nth| format!("firm-{nth}");
    node.write((0..PEOPLE).map(|nth| join(&contractor(nth), &firm(nth))).collect()).await.unwrap();
    let is_done = std::cell::Cell::new(false);
    let offboarding = async {
        let changes =
            (0..PEOPLE).map(|nth| json!({"op": "revoke_all", "subject": contractor(nth)}));
        let written = node.write(changes.collect()).await;
        is_done.set(true);
        written.unwrap()
    };
    let suspensions = async {
        let mut positions = Vec::new();
        for nth in (0..PEOPLE).take_while(|_| !is_done.get()) {
            let suspension = json!([{"op": "suspend", "subject": firm(nth)}]);
            positions.push(node.write(suspension).await.unwrap());
            sleep(Duration::from_millis(2)).await;
        }
        positions
    };
    let grants = async {
        while !is_done.get() {
            let grant =
                json!([{"op": "grant", "subject": "nurse", "action": "read", "resource": "icu"}]);
            node.write(grant).await.unwrap();
        }
    };
    let (offboarded, suspended, ()) = tokio::join!(offboarding, suspensions, grants);
    let before = suspended.partition_point(|&it| it < offboarded);
    assert!(before < PEOPLE, "it waited for the last suspension");
    let kept = node.reader.read(|it| {
        Vec::from_iter((0..PEOPLE).filter(|&nth| it.ledger.is_suspended(&contractor(nth))))
    });
    assert_eq!(kept.await.unwrap(), Vec::from_iter(0..before));
    cluster.stop().await;
}

#[tokio::test]
async fn a_sender_hears_of_a_refusal_only_once_the_log_has_it() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let wanted = json!({"must": "exist", "subject": "ana", "action": "read", "resource": "ward"});
    // The second is staged.
    for count in [1, 10_000] {
        let grant = |it| json!({"op": "grant", "subject": format!("locum-{it}"), "action": "read", "resource": "ward"});
        let changes = Value::from_iter((0..count).map(grant));
        let request =
            json!({"id": format!("of-{count}"), "preconditions": [wanted], "changes": changes});
        let request: WriteRequest = serde_json::from_value(request).unwrap();
        let proposal = Proposal::write(&node.writer, &Actor::root(), &request, FirstSent(u32::MAX));
        let (outcome, token, _) = node.writer.write(proposal, |_| ()).await.unwrap();
        assert_eq!(outcome, Ok(Outcome::PreconditionFailed { index: 0 }));
        let later = node.commands_after(token.position);
        assert!(
            later.iter().any(|it| matches!(it.1, Command::Declined(of) if of == token.position))
        );
    }
    cluster.stop().await;
}

#[tokio::test]
async fn the_leader_lists_the_writes_that_have_run_out_once_they_are_many() {
    const ENOUGH: usize = 32_768;
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let before = node.reader.catch_up().await.unwrap();
    let attempts = Vec::from_iter((0..=ENOUGH).map(|nth| {
        let request = json!({"id": nth.to_string(), "changes": [join("ana", "staff")]});
        let request: WriteRequest = serde_json::from_value(request).unwrap();
        let write = inforce_state::command::write(&Actor::root(), &request, Default::default());
        inforce_state::command::fueled(0, &write)
    }));
    for batch in attempts.chunks(1_000) {
        let proposals = batch.iter().map(|it| node.log().propose(it.clone()));
        futures_util::future::try_join_all(proposals).await.unwrap();
    }
    eventually(async || node.reader.state.lock().shortfalls_to_forget().is_none()).await;
    let lists = node.commands_after(before).into_iter();
    assert!(lists.filter(|it| matches!(it.1, Command::Forget(_))).count() >= ENOUGH / 1_024);
    cluster.stop().await;
}
