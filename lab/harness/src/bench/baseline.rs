//! The least that any such system must do: one frame to each of many processes, and one reply
//! from each. There is no log, no disk and no encryption in it.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

const FRAME_BYTES: usize = 200;
const REPLY_BYTES: usize = 16;

/// As many as did best in the study that preceded the project.
const SENDING_THREADS: usize = 4;

/// On a busy machine a start is mostly waiting for a turn: one after another, each takes 8 ms.
const STARTING_THREADS: usize = 32;

pub(crate) struct Baseline {
    links: Vec<TcpStream>,
    echoes: Vec<Child>,
}

impl Baseline {
    pub(crate) fn start(processes: usize) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let baseline = Mutex::new(Self { links: Vec::new(), echoes: Vec::new() });
        let start = |_| {
            let mut echo = Command::new(std::env::current_exe()?);
            echo.args(["bench", "echo", &listener.local_addr()?.to_string()]);
            let echo = echo.spawn().context("cannot start a bare process")?;
            let (link, _) = listener.accept()?;
            link.set_nodelay(true)?;
            let mut baseline = baseline.lock();
            baseline.echoes.push(echo);
            baseline.links.push(link);
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let share = |first| (first..processes).step_by(STARTING_THREADS).try_for_each(start);
            let starters: Vec<_> =
                (0..STARTING_THREADS).map(|first| scope.spawn(move || share(first))).collect();
            starters.into_iter().try_for_each(|starter| starter.join().expect("it does not panic"))
        })?;
        Ok(baseline.into_inner())
    }

    pub(crate) fn round(&self) -> io::Result<Duration> {
        let began = Instant::now();
        thread::scope(|scope| {
            let shares = self.links.chunks(self.links.len().div_ceil(SENDING_THREADS));
            let senders: Vec<_> = shares.map(|share| scope.spawn(|| exchange(share))).collect();
            senders.into_iter().try_for_each(|sender| sender.join().expect("it does not panic"))
        })?;
        Ok(began.elapsed())
    }
}

impl Drop for Baseline {
    fn drop(&mut self) {
        // A bare process ends when its link closes.
        self.links.clear();
        for echo in &mut self.echoes {
            let _ = echo.wait();
        }
    }
}

fn exchange(links: &[TcpStream]) -> io::Result<()> {
    links.iter().try_for_each(|mut link| link.write_all(&[0; FRAME_BYTES]))?;
    links.iter().try_for_each(|mut link| link.read_exact(&mut [0; REPLY_BYTES]))
}

/// The main loop of a bare process.
pub(crate) fn echo(sender: SocketAddr) -> Result<()> {
    let mut link = TcpStream::connect(sender)?;
    link.set_nodelay(true)?;
    while link.read_exact(&mut [0; FRAME_BYTES]).is_ok() {
        link.write_all(&[0; REPLY_BYTES])?;
    }
    Ok(())
}
