//! The date of the history that a skip founds.

use inforce_link::Identity;
use openraft::EntryPayload;

use super::Skip;
use crate::disk::{DataDir, Edit};
use crate::history::HistoryId;
use crate::net::tests::dates::Scene;
use crate::types::{Entry, Membership, log_id};

#[tokio::test]
async fn a_skip_is_dated_by_the_median_of_the_clocks() {
    let scene = Scene::start().await;
    let run = &scene.run;
    let (_dir, disk) = DataDir::open(run.config.data.clone(), run.halt.clone()).unwrap();
    let mut members = scene.addresses();
    members.insert(run.name, "127.0.0.1:1".into());
    let payload = EntryPayload::Membership(Membership::from(members));
    disk.write(Edit::Join(HistoryId::after(0, 0)));
    disk.write(Edit::Append(vec![Entry { log_id: log_id(0, 0), payload }]));

    let voters = Vec::from_iter(scene.peers.iter().map(|it| run.client(it.clone())));
    let operator = Identity::Node(run.name);
    let date = async || {
        let plan = run.plan_skip(&disk, &voters, &Skip::default(), &operator).await;
        plan.ok().map(|it| it.ballot.history.generation)
    };
    scene.expect_median(date).await;
}
