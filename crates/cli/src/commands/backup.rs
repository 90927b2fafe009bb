//! `inforce backup`: the state and the audit trail, copied from a running cluster.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use inforce_api::client::Client;
use inforce_log::Backup;
use serde_json::json;

use crate::connection::Connection;
use crate::download::save;
use crate::output::{Output, count};

/// The folder, beside a backup, for the audit trail's sealed volumes. They never change and can
/// come to terabytes, so all the backups in one place share them.
pub(super) const VOLUMES: &str = "audit-volumes";

/// Write the state of a running cluster to a file
///
/// It holds every change acknowledged before the command began, the administrators and their
/// tokens' hashes, and the end of the audit trail. The rest of the trail goes into the folder
/// `audit-volumes` beside it, which later backups add to. Keep the two together, and guard both
/// like the cluster itself.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  inforce backup monday.backup --cluster demo")]
pub(crate) struct Args {
    /// It appears only once it is complete and verified.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

pub(crate) async fn run(Args { file, connection }: Args, output: Output) -> Result<()> {
    let (client, folder) = (connection.client()?, file.with_file_name(VOLUMES));
    let download = client.backup().await?;
    let (position, mut volumes) = (download.position, 0);
    save(download, &file, async |draft| {
        open(draft)?;
        volumes = save_volumes(&client, &folder).await.context("cannot save the audit trail")?;
        Ok(())
    })
    .await?;
    let mut text = format!("wrote {} as of position {position}", file.display());
    if volumes > 0 {
        text += &format!(", with {} in {}", count(volumes, "audit volume"), folder.display());
    }
    output.show(&json!({"file": file, "position": position, "audit_volumes": volumes}), text)
}

/// Downloads the sealed volumes that `folder` lacks, and says how many the trail has.
async fn save_volumes(client: &Client, folder: &Path) -> Result<usize> {
    let names = client.audit_volumes().await?.names;
    for name in &names {
        ensure!(!name.contains('/'), "{name:?} is not the name of a file");
        let path = folder.join(name);
        if !path.exists() {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            save(client.audit_volume(name.clone()).await?, &path, async |_| Ok(())).await?;
        }
    }
    Ok(names.len())
}

pub(super) fn open(file: &Path) -> Result<Backup> {
    Backup::open(file).with_context(|| format!("cannot use {} as a backup", file.display()))
}
