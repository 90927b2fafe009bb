//! Caps on a process's CPU time and on a port's bandwidth, which the kernel enforces. Both need root.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Short beside a lease, so that a capped process is slow rather than paused.
const CPU_PERIOD: Duration = Duration::from_millis(10);
/// The kernel's limits.
const LEAST_CPU_QUOTA: Duration = Duration::from_millis(1);
const LONGEST_CPU_PERIOD: Duration = Duration::from_secs(1);

/// In bytes a second. More than loopback carries.
const UNCAPPED: f64 = 1e10;

/// Holds a process in a cgroup with a CPU quota, until it is dropped.
#[derive(Debug)]
pub struct CpuCap {
    pid: u32,
    /// The cgroup that the process came from, and the one that it is in.
    home: PathBuf,
    cgroup: PathBuf,
}

impl CpuCap {
    /// Leaves the process this many cores, which may be a fraction.
    pub fn new(pid: u32, cores: f64) -> Result<Self> {
        let period = LEAST_CPU_QUOTA.div_f64(cores.max(1e-6)).clamp(CPU_PERIOD, LONGEST_CPU_PERIOD);
        let quota = period.mul_f64(cores).max(LEAST_CPU_QUOTA).as_micros();
        let period = period.as_micros();
        let version_1 = Path::new("/sys/fs/cgroup/cpu");
        let (root, controller, settings) = if version_1.exists() {
            let period = ("cpu.cfs_period_us", period.to_string());
            (version_1, "cpu", vec![period, ("cpu.cfs_quota_us", quota.to_string())])
        } else {
            (Path::new("/sys/fs/cgroup"), "", vec![("cpu.max", format!("{quota} {period}"))])
        };
        let home = root.join(cgroup_of(pid, controller)?);
        let cap = Self { pid, home, cgroup: root.join(format!("inforce-lab-{pid}")) };
        fs::create_dir(&cap.cgroup).context("cannot create a cgroup")?;
        for (file, value) in settings.into_iter().chain([("cgroup.procs", pid.to_string())]) {
            fs::write(cap.cgroup.join(file), value)
                .with_context(|| format!("cannot set {file}"))?;
        }
        Ok(cap)
    }
}

impl Drop for CpuCap {
    fn drop(&mut self) {
        // A process that has ended has left the cgroup already.
        let _ = fs::write(self.home.join("cgroup.procs"), self.pid.to_string());
        let _ = fs::remove_dir(&self.cgroup);
    }
}

fn cgroup_of(pid: u32, controller: &str) -> Result<String> {
    let listing = fs::read_to_string(format!("/proc/{pid}/cgroup"))?;
    let path = listing.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        controllers.split(',').any(|it| it == controller).then(|| path.to_owned())
    });
    path.context("the process is in no cgroup")
}

/// Counts and caps what goes to and from some ports of loopback, each direction of each port apart,
/// until it is dropped. Use it only in a network namespace of your own: all of loopback queues here.
#[derive(Debug)]
pub struct Shaper {
    classes: Vec<String>,
}

impl Shaper {
    /// Starts counting, and caps nothing yet.
    pub fn new(ports: &[u16]) -> Result<Self> {
        tc("qdisc add dev lo root handle 1: htb")?;
        let mut shaper = Self { classes: Vec::new() };
        for end in ports.iter().flat_map(|port| [format!("sport {port}"), format!("dport {port}")])
        {
            let class = format!("1:{}", shaper.classes.len() + 1);
            set_rate(&class, UNCAPPED)?;
            tc(&format!("filter add dev lo parent 1: u32 match ip {end} 0xffff flowid {class}"))?;
            shaper.classes.push(class);
        }
        Ok(shaper)
    }

    /// Leaves each direction, for each second, this `share` of all that it has carried so far.
    pub fn cap(&self, share: f64) -> Result<()> {
        self.classes.iter().try_for_each(|class| {
            let counts = tc(&format!("-s class show dev lo classid {class}"))?;
            let sent = counts.split_whitespace().skip_while(|word| *word != "Sent").nth(1);
            set_rate(class, sent.context("tc shows no count")?.parse::<f64>()? * share)
        })
    }

    /// Lifts the caps, and loses nothing that is queued.
    pub fn lift(&self) -> Result<()> {
        self.classes.iter().try_for_each(|class| set_rate(class, UNCAPPED))
    }
}

impl Drop for Shaper {
    fn drop(&mut self) {
        let _ = tc("qdisc del dev lo root");
    }
}

/// `rate` is in bytes a second. The bucket holds 1 ms of that, and at least an Ethernet frame.
fn set_rate(class: &str, rate: f64) -> Result<()> {
    let burst = (rate / 1e3).max(1_600.0) as u64;
    let rate = rate.max(1.0) as u64;
    let limits = format!("rate {rate}bps burst {burst} cburst {burst} quantum 65536");
    tc(&format!("class replace dev lo parent 1: classid {class} htb {limits}")).map(drop)
}

fn tc(line: &str) -> Result<String> {
    let output = Command::new("tc").args(line.split(' ')).output().context("cannot run tc")?;
    ensure!(output.status.success(), "tc {line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
