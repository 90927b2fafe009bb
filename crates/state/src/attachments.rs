//! What the state keeps beside its snapshots instead of in them: the files of idempotency keys.

use std::any::Any;
use std::io;
use std::sync::Arc;

use inforce_ledger::{KeyAges, KeyFile};
use inforce_log::{Attachment, WriteAttachments};

use crate::State;

struct AttachedKeys(Attachment);

impl KeyFile for AttachedKeys {
    fn length(&self) -> u64 {
        self.0.length()
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buffer, offset)
    }
}

fn key_file(attachment: Attachment) -> Arc<dyn KeyFile> {
    attachment.mark_irreplaceable();
    Arc::new(AttachedKeys(attachment))
}

fn attachment(file: Arc<dyn KeyFile>) -> Attachment {
    let file: &dyn Any = &*file;
    file.downcast_ref::<AttachedKeys>().expect("only this module gives the ledger files").0.clone()
}

impl State {
    /// Sets aside, cheaply, what a [snapshot](Self::snapshot) at this position leaves to attachments.
    pub fn attachments(&mut self) -> WriteAttachments {
        let sealing = self.ledger.seal_keys();
        Box::new(move |dir| {
            let files = sealing.write(|fill| Attachment::create(dir, fill).map(key_file))?;
            Ok(files.into_iter().map(attachment).collect())
        })
    }

    pub(crate) fn adopt(
        &mut self,
        ages: Option<KeyAges>,
        attachments: Vec<Attachment>,
    ) -> io::Result<()> {
        let files = attachments.into_iter().map(key_file).collect();
        ages.map_or(Ok(()), |ages| self.ledger.adopt_keys(ages, files))
    }
}
