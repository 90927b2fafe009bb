//! Wrong dates mislead neither the archiver nor a restore.

use super::*;

#[tokio::test]
async fn a_backup_from_the_future_that_the_archive_does_not_continue_costs_only_one_more() {
    let cluster = Cluster::start(0).await;
    let archiver = cluster.archiver().await;
    cluster.write([reader("ana").grant()]).await;
    cluster.wait_for_archive().await;
    archiver.restart().unwrap();
    eventually("there is a second file", async || cluster.archive_files().len() > 1).await;
    archiver.kill();
    fs::remove_file(&cluster.archive_files()[0]).unwrap();
    let backup = fs::File::open(&cluster.backups()[0]).unwrap();
    backup.set_modified(SystemTime::now() + Duration::from_hours(24)).unwrap();

    archiver.start().unwrap();
    eventually("it is bridged", async || cluster.backups().len() >= 2).await;
    // The archiver reads again after 10 s.
    for nth in 0..14 {
        cluster.write([reader(format!("nurse-{nth}")).grant()]).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(cluster.backups().len(), 2);
}

#[tokio::test]
async fn until_refuses_a_backup_that_has_what_a_fast_leader_dated_later() {
    let cluster = crate::expiry::with_false_clocks().await;
    let leader = cluster.leader().await.unwrap();
    fs::write(leader.data.with_extension("ahead"), "4").unwrap();
    let before_the_mistake = Timestamp::now() + Duration::from_millis(3_900);
    cluster.write([reader("ana").grant()]).await;
    cluster.archiver().await.kill();
    let flags = format!("--replay --until {before_the_mistake}");
    cluster.restore_from(0, &flags).await.ended(2, "after --until");
}
