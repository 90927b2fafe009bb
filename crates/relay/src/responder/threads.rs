//! The threads that read requests from one socket, and send the replies.
//!
//! Waking a thread on an idle virtual core costs more than a reply does, and the kernel wakes one for each
//! datagram for as long as any is waiting. So at most two wait on the socket. The others are parked, and
//! help only while requests queue. journal/late-proofs.md has the figures.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::thread::{self, Thread};

use inforce_protocol::proof::{DATAGRAM_BYTES, Datagram};
use rustix::net::sockopt::set_socket_recv_buffer_size;
use rustix::net::{RecvFlags, recvfrom};

/// One thread answers about 55,000 requests a second on a virtual machine.
const MOST_THREADS: usize = 4;
const CORES_A_THREAD: usize = 2;

/// A thread that has found so many requests in a row waiting calls for help.
const BACKLOG: usize = 8;

/// Room for the requests of a stall of about 0.1 s. A late reply costs a check less than a lost one.
const QUEUE_BYTES: usize = 2 << 20;

struct Desk<F> {
    socket: UdpSocket,
    reply_to: F,
}

/// Answers on `socket` for as long as the process lasts, on a machine with so many `cores`.
pub(super) fn start<F>(socket: UdpSocket, cores: usize, reply_to: F) -> io::Result<()>
where
    F: Fn(&[u8]) -> Option<Datagram> + Send + Sync + 'static,
{
    // The kernel may allow less.
    _ = set_socket_recv_buffer_size(&socket, QUEUE_BYTES);
    let desk = Arc::new(Desk { socket, reply_to });
    let spawn = |helpers: Option<Vec<Thread>>| {
        let desk = Arc::clone(&desk);
        let work = move || {
            _ = inforce_index::prefer_short_slices();
            helpers.map_or_else(|| desk.help(), |helpers| desk.attend(&helpers));
        };
        thread::Builder::new().name("proofs".into()).spawn(work).map(|it| it.thread().clone())
    };
    let threads = (cores / CORES_A_THREAD).clamp(1, MOST_THREADS);
    let helpers = (0..threads / 2).map(|_| spawn(None)).collect::<io::Result<Vec<_>>>()?;
    (helpers.len()..threads).try_for_each(|_| spawn(Some(helpers.clone())).map(drop))
}

impl<F: Fn(&[u8]) -> Option<Datagram>> Desk<F> {
    fn attend(&self, helpers: &[Thread]) {
        loop {
            let mut helpers = helpers.iter().cycle();
            let mut in_a_row = 0;
            while self.answer(RecvFlags::DONTWAIT) {
                in_a_row += 1;
                if in_a_row % BACKLOG == 0 {
                    helpers.next().inspect(|it| it.unpark());
                }
            }
            self.answer(RecvFlags::empty());
        }
    }

    fn help(&self) {
        loop {
            thread::park();
            while self.answer(RecvFlags::DONTWAIT) {}
        }
    }

    /// Returns whether there was a datagram.
    fn answer(&self, flags: RecvFlags) -> bool {
        // One byte more, so that a longer datagram is not cut to the right length.
        let mut request = [0; DATAGRAM_BYTES + 1];
        let Ok((length, _, worker)) = recvfrom(&self.socket, &mut request, flags) else {
            return false;
        };
        if let Some(worker) = worker.and_then(|it| SocketAddr::try_from(it).ok())
            && let Some(reply) = (self.reply_to)(&request[..length])
        {
            _ = self.socket.send_to(&reply, worker);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Mutex;
    use std::time::Duration;

    use super::*;

    #[test]
    fn two_threads_take_requests_that_come_singly_and_all_four_take_a_backlog() {
        static SEEN: Mutex<Vec<thread::ThreadId>> = Mutex::new(Vec::new());
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let worker = UdpSocket::bind("127.0.0.1:0").unwrap();
        worker.connect(socket.local_addr().unwrap()).unwrap();
        worker.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        let reply_to = |_: &[u8]| {
            SEEN.lock().unwrap().push(thread::current().id());
            thread::sleep(Duration::from_millis(20));
            Some([0; DATAGRAM_BYTES])
        };
        start(socket, 32, reply_to).unwrap();
        let ask = |count| {
            (0..count).for_each(|_| _ = worker.send(&[0]).unwrap());
            (0..count).for_each(|_| _ = worker.recv(&mut [0]).unwrap());
        };
        let threads = || HashSet::<_>::from_iter(SEEN.lock().unwrap().drain(..)).len();
        (1..BACKLOG).for_each(|_| ask(1));
        assert!(threads() <= 2);
        ask(100);
        assert_eq!(threads(), 4);
    }
}
