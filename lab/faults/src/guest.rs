//! A small virtual machine under QEMU, which can be paused and put back to a snapshot.
//!
//! It boots Debian's cloud kernel into busybox, with all its files in memory, so a snapshot includes
//! its disks. It needs `qemu-system-x86_64` on the `PATH`, and the packages `busybox-static` and
//! `linux-image-cloud-amd64`, installed or unpacked into the directories that `GUEST_ROOT` lists.

mod image;

use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use inforce_local::Process;
use serde_json::{Value, json};

/// Emulation on a busy machine is slow.
const PATIENCE: Duration = Duration::from_secs(120);
const POLL: Duration = Duration::from_millis(10);

/// What a guest holds and runs.
#[derive(Clone, Debug, Default)]
pub struct GuestConfig {
    /// A directory for its image, sockets and log. A socket's path must stay short.
    pub dir: PathBuf,
    /// Programs for its `/bin`. Their libraries come with them.
    pub programs: Vec<PathBuf>,
    /// Files and directories that it gets a copy of, at the same paths.
    pub files: Vec<PathBuf>,
    /// Lines of shell, which it runs side by side as root.
    pub commands: Vec<String>,
    /// Ports of this machine's loopback that lead to the same ports at [`Guest::ADDRESS`].
    pub serves: Vec<u16>,
}

/// A running guest, which dies when this is dropped.
pub struct Guest {
    config: GuestConfig,
    qemu: Process,
    monitor: BufReader<UnixStream>,
    terminal: BufReader<UnixStream>,
}

impl Guest {
    /// Its own address, on a network that exists only inside QEMU.
    pub const ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 15);
    /// The address at which it reaches this machine's loopback.
    pub const HOST: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);
    /// The serial port whose other end is [`send_line`](Self::send_line) and [`line`](Self::line).
    pub const TERMINAL: &str = "/dev/ttyS1";

    /// Starts it, and returns before it has booted.
    pub fn boot(config: GuestConfig) -> Result<Self> {
        let kernel = image::build(&config)?;
        let qemu = Process::new(command_line(&config, &kernel), config.dir.join("guest.log"));
        let [monitor, terminal] = start(&qemu, &config.dir)?;
        let mut guest = Self { config, qemu, monitor, terminal };
        guest.order("qmp_capabilities", json!({}))?;
        Ok(guest)
    }

    /// Stops its processor and its own clocks. Its real-time clock runs on.
    pub fn pause(&mut self) -> Result<()> {
        self.order("stop", json!({})).map(drop)
    }

    /// Lets it go on.
    pub fn resume(&mut self) -> Result<()> {
        self.order("cont", json!({})).map(drop)
    }

    /// Plugs its network cable in, or pulls it out.
    pub fn set_network(&mut self, is_up: bool) -> Result<()> {
        self.order("set_link", json!({"name": "net", "up": is_up})).map(drop)
    }

    /// Saves the whole machine, and leaves it paused.
    pub fn snapshot(&mut self) -> Result<()> {
        self.pause()?;
        self.order("migrate-set-parameters", json!({"max-bandwidth": 1u64 << 34}))?;
        self.order("migrate", json!({"uri": format!("exec:cat >{}", self.snapshot_file())}))?;
        self.await_status("query-migrate", |status| status == "completed")
    }

    /// Puts it back to its snapshot, and leaves it paused. Its connections are then broken.
    pub fn revert(&mut self) -> Result<()> {
        self.qemu.kill();
        let from = format!("exec:cat {}", self.snapshot_file());
        if !self.qemu.argv().contains(&from) {
            self.qemu.edit_argv(|argv| argv.extend(["-S".into(), "-incoming".into(), from]));
        }
        [self.monitor, self.terminal] = start(&self.qemu, &self.config.dir)?;
        self.order("qmp_capabilities", json!({}))?;
        self.await_status("query-status", |status| status != "inmigrate")
    }

    /// Types a line at its terminal. A paused guest reads it when it goes on.
    pub fn send_line(&mut self, line: &str) -> Result<()> {
        Ok(writeln!(self.terminal.get_mut(), "{line}")?)
    }

    /// Waits for the next line from its terminal.
    pub fn line(&mut self) -> Result<String> {
        read_line(&mut self.terminal).with_context(|| self.log_tail())
    }

    /// The end of what QEMU, the kernel and the commands have printed.
    pub fn log_tail(&self) -> String {
        self.qemu.log_tail()
    }

    /// The file with all that its commands have printed.
    pub fn log(&self) -> &Path {
        self.qemu.log()
    }

    fn snapshot_file(&self) -> String {
        format!("'{}'", self.config.dir.join("snapshot").display())
    }

    fn await_status(&mut self, query: &str, is_done: impl Fn(&Value) -> bool) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !is_done(&self.order(query, json!({}))?["status"]) {
            ensure!(Instant::now() < deadline, "gave up on {query}: {}", self.log_tail());
            sleep(POLL);
        }
        Ok(())
    }

    /// Runs one command of QEMU's monitor.
    fn order(&mut self, command: &str, arguments: Value) -> Result<Value> {
        writeln!(
            self.monitor.get_mut(),
            "{}",
            json!({"execute": command, "arguments": arguments})
        )?;
        loop {
            let line = read_line(&mut self.monitor).with_context(|| self.log_tail())?;
            let mut reply: Value = serde_json::from_str(&line)?;
            ensure!(reply.get("error").is_none(), "{command}: {reply}");
            if let Some(result) = reply.get_mut("return") {
                return Ok(result.take());
            }
        }
    }
}

fn command_line(config: &GuestConfig, kernel: &Path) -> Vec<String> {
    let dir = config.dir.display();
    let fixed = "qemu-system-x86_64 -accel tcg -cpu Westmere,+rdrand -machine q35 -m 768 \
                 -nodefaults -display none -no-reboot -serial stdio \
                 -device virtio-net-pci,netdev=net,romfile=";
    let forward = |port| format!(",hostfwd=tcp:127.0.0.1:{port}-{}:{port}", Guest::ADDRESS);
    let forwards: String = config.serves.iter().map(forward).collect();
    let flags = [
        ("-netdev", format!("user,id=net,ipv6=off,net=192.0.2.0/24{forwards}")),
        ("-serial", format!("unix:{dir}/terminal,server=on,wait=off")),
        ("-qmp", format!("unix:{dir}/monitor,server=on,wait=off")),
        ("-kernel", kernel.display().to_string()),
        ("-initrd", format!("{dir}/{}", image::FILE)),
        ("-append", "console=ttyS0 quiet panic=-1 mitigations=off".to_owned()),
    ];
    let flags = flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]);
    fixed.split(' ').map(str::to_owned).chain(flags).collect()
}

/// Starts QEMU, and connects to its monitor and to the guest's terminal.
fn start(qemu: &Process, dir: &Path) -> Result<[BufReader<UnixStream>; 2]> {
    qemu.start()?;
    let connect = |name| loop {
        if let Ok(socket) = UnixStream::connect(dir.join(name)) {
            socket.set_read_timeout(Some(PATIENCE))?;
            return Ok(BufReader::new(socket));
        }
        ensure!(qemu.is_running(), "QEMU has ended: {}", qemu.log_tail());
        sleep(POLL);
    };
    Ok([connect("monitor")?, connect("terminal")?])
}

fn read_line(from: &mut impl BufRead) -> Result<String> {
    from.lines().next().context("QEMU has ended")?.context("the guest is silent")
}
