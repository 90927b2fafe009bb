//! openraft's own suite for storage, run on the real disk and the real applier.

use std::io::{self, Read};

use bytes::Bytes;
use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::Applier;
use crate::disk::{DataDir, Disk};
use crate::error::Halt;
use crate::poison::Marker;
use crate::types::Types;
use crate::{Committed, Founding, Machine, WriteSnapshot};

pub(crate) struct Stateless;

impl Machine for Stateless {
    fn apply(&mut self, entries: &[Committed]) -> io::Result<Vec<Bytes>> {
        Ok(vec![Bytes::new(); entries.len()])
    }

    fn snapshot(&mut self) -> WriteSnapshot {
        Box::new(|_| Ok(()))
    }

    fn restore(&mut self, _: &mut dyn Read, _: Option<Founding>) -> io::Result<()> {
        Ok(())
    }
}

impl StoreBuilder<Types, Disk, Applier, TempDir> for Stateless {
    async fn build(&self) -> Result<(TempDir, Disk, Applier), StorageError<Types>> {
        let dir = TempDir::new().unwrap();
        let (_, disk) = DataDir::open(dir.path().into(), Halt::default()).unwrap();
        let marker = Marker::open(dir.path(), Default::default()).unwrap();
        let applier =
            Applier::start(Box::new(Self), disk.clone(), marker.into(), <_>::default()).unwrap();
        Ok((dir, disk, applier))
    }
}

#[tokio::test]
async fn the_storage_passes_the_suite_of_openraft() {
    Suite::test_all(Stateless).await.unwrap();
}
