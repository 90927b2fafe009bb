//! How a forked child finds the region that its parent's private cache has moved to.
//!
//! Such a region has no path. So the parent keeps its descriptor in a socket that every child has
//! inherited, and the children only peek at it. That works whichever user a child has become.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;

use inforce_index::Reader;
use inforce_protocol::{Foundings, Incarnation};
use rustix::cmsg_space;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};

/// Room for over 1,000 histories.
const MAX_NOTICE_BYTES: usize = 64 << 10;

/// Holds at most one message: the latest region, under the name of its incarnation.
pub(crate) struct Mailbox {
    slot: UnixDatagram,
    window: UnixDatagram,
    /// A second such pair, for the cache's [notice](inforce_protocol::notice).
    notice_slot: UnixDatagram,
    notice_window: UnixDatagram,
}

impl Mailbox {
    pub(crate) fn new() -> io::Result<Self> {
        let (slot, window) = UnixDatagram::pair()?;
        window.set_nonblocking(true)?;
        let (notice_slot, notice_window) = UnixDatagram::pair()?;
        notice_slot.set_nonblocking(true)?;
        notice_window.set_nonblocking(true)?;
        notice_slot.send(Foundings::default().notice().as_bytes())?;
        Ok(Self { slot, window, notice_slot, notice_window })
    }

    /// Replaces the notice. The old one goes last, so that only a failure leaves none.
    pub(crate) fn post_notice(&self, notice: &str) -> io::Result<()> {
        let has_old = self.notice().is_ok();
        let sent = self.notice_slot.send(notice.as_bytes());
        if has_old {
            self.notice_window.recv(&mut [0])?;
        }
        sent.map(drop)
    }

    /// The latest notice.
    pub(crate) fn notice(&self) -> io::Result<String> {
        let mut notice = vec![0; MAX_NOTICE_BYTES];
        let (length, _) = recv(&self.notice_window, &mut notice[..], RecvFlags::PEEK)?;
        Ok(String::from_utf8_lossy(&notice[..length]).into_owned())
    }

    /// Replaces the region. The old one goes first, so that nobody can be led back to it.
    pub(crate) fn post(&self, region: &Reader) -> io::Result<()> {
        self.window.recv(&mut []).ok();
        let files = [region.file().ok_or(io::ErrorKind::Unsupported)?.as_fd()];
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let name = region.incarnation().0;
        sendmsg(&self.slot, &[IoSlice::new(&name)], &mut control, SendFlags::NOSIGNAL)?;
        Ok(())
    }

    /// The latest region, unless there is none or it is the `known` one.
    pub(crate) fn peek(&self, known: Option<Incarnation>) -> Option<Reader> {
        let mut name = Incarnation([0; 16]);
        let mut space = [MaybeUninit::uninit(); cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        recvmsg(&self.window, &mut [IoSliceMut::new(&mut name.0)], &mut control, flags).ok()?;
        let RecvAncillaryMessage::ScmRights(mut files) = control.drain().next()? else {
            return None;
        };
        Reader::of_file(files.next().filter(|_| known != Some(name))?.into()).ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use inforce_index::{Reason, Writer};
    use inforce_protocol::{Moment, Origin};

    use super::*;
    use crate::{Cache, Refusal};

    /// A child's handle is a copy that shares the mailbox, and that nobody attaches a region to.
    #[test]
    fn every_child_follows_its_parent_from_region_to_region() {
        let mailbox = Arc::new(Mailbox::new().unwrap());
        let children = [(); 2].map(|()| Cache::detached().following(Arc::clone(&mailbox)));
        for load in 1..=3 {
            children.iter().for_each(|child| _ = child.status().unwrap_err());
            let origin = Origin(load.into());
            let writer = Writer::create(None, origin, Incarnation([load; 16])).unwrap();
            writer.gate().set_deadline(Moment(u64::MAX));
            mailbox.post(&writer.reader()).unwrap();
            children.iter().for_each(|child| assert_eq!(child.status().unwrap().origin, origin));
        }
    }

    /// No parent posts a region beside an open one, so this shows that the mailbox is left alone.
    #[test]
    fn a_lapse_costs_no_look_for_another_region_until_this_one_is_closed() {
        let mailbox = Arc::new(Mailbox::new().unwrap());
        let child = Cache::detached().following(Arc::clone(&mailbox));
        let [old, new] =
            [1, 2].map(|it| Writer::create(None, Origin(1), Incarnation([it; 16])).unwrap());
        old.gate().explain(Reason::NoMajority);
        new.gate().set_deadline(Moment(u64::MAX));
        for region in [&old, &new] {
            mailbox.post(&region.reader()).unwrap();
            assert_eq!(child.status(), Err(Refusal::Lapsed(Reason::NoMajority)));
        }
        old.gate().close();
        assert!(child.status().is_ok());
    }
}
