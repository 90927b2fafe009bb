//! The machines of servers, as the load sees them: which came, which are ready, and which are lost.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::{ALIVE, Hello, READY, Run, Share, receive};
use crate::bench::clock::poll;
use crate::bench::report::{Cause, Loss};

/// How long the load waits for the first machine.
const TIMEOUT: Duration = Duration::from_secs(600);

/// The machines that came to a run.
pub(super) struct Machines {
    pub present: Vec<Machine>,
    pub absent: Vec<Share>,
}

pub(super) struct Machine {
    pub share: Share,
    pub stream: TcpStream,
}

impl Machines {
    /// Waits until all have come, or until none has come for as long as `patience`.
    pub(super) fn gather(listen: SocketAddr, run: &Run, patience: Duration) -> Result<Self> {
        let listener =
            TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        listener.set_nonblocking(true)?;
        let first = next(&listener, run, TIMEOUT, patience)?.context("no machine has come")?;
        let mut awaited: BTreeMap<_, _> = first.share.all().map(|it| (it.machine, it)).collect();
        awaited.remove(&first.share.machine);
        let mut present = vec![first];
        while !awaited.is_empty() {
            let Some(machine) = next(&listener, run, patience, patience)? else { break };
            let share = machine.share;
            ensure!(awaited.remove(&share.machine) == Some(share), "{share} was not awaited");
            present.push(machine);
        }
        Ok(Self { present, absent: awaited.into_values().collect() })
    }
}

/// The next machine to introduce itself `within` that time. One that is lost first never came.
fn next(
    listener: &TcpListener,
    run: &Run,
    within: Duration,
    patience: Duration,
) -> Result<Option<Machine>> {
    let greet = || {
        let (stream, _) = listener.accept()?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(patience))?;
        anyhow::Ok((receive::<Hello>(&stream)?, stream))
    };
    let mut arrival = None;
    poll(within, || {
        arrival = greet().ok();
        arrival.is_some()
    });
    let Some((hello, stream)) = arrival else { return Ok(None) };
    run.ensure_same(&hello.run)?;
    Ok(Some(Machine { share: hello.share, stream }))
}

impl Machine {
    /// Passes on that the machine is `ready`, before each scenario and after the last one. If it is
    /// lost instead, it is cut off, so that its servers stop if they still run.
    pub(super) fn watch(&self, run: &Run, began: Instant, ready: &Sender<()>) -> Option<Loss> {
        let stages = [None].into_iter().chain(run.scenarios.iter().copied().map(Some));
        for during in stages {
            if let Err(cause) = self.await_ready() {
                self.cut_off();
                let noticed_after_s = Some(began.elapsed().as_secs());
                let loss = Loss { during, noticed_after_s, ..self.share.loss(&run.size, cause) };
                eprintln!("{loss}");
                return Some(loss);
            }
            ready.send(()).expect("the load outlasts its watchers");
        }
        None
    }

    pub(super) fn cut_off(&self) {
        // It fails only if the connection has ended already.
        let _ = self.stream.shutdown(Shutdown::Both);
    }

    fn await_ready(&self) -> Result<(), Cause> {
        loop {
            let mut said = [0];
            match (&self.stream).read_exact(&mut said).map(|()| said) {
                Ok([ALIVE]) => {}
                Ok([READY]) => return Ok(()),
                Ok(_) => return Err(Cause::Failed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(Cause::Silent),
                Err(_) => return Err(Cause::Disconnected),
            }
        }
    }
}
