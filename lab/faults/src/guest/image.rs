//! The files that a guest boots from.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};

use super::{Guest, GuestConfig};

/// The name of the initramfs in the guest's directory.
pub(super) const FILE: &str = "initramfs";

/// They are loaded twice over, since their order depends on the kernel.
const MODULES: &str = "virtio virtio_ring virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci \
                       failover net_failover virtio_net";

/// Copies into the current directory, and packs that. The arguments are paths, or lines of them.
const PACK: &str = r#"
    set -eu
    busybox=$1 modules=$2 names=$3 programs=$4 files=$5 image=$6
    mkdir -p bin modules proc sys dev tmp
    cp "$busybox" bin/busybox
    for name in $names; do find "$modules/" -name "$name.ko*" -exec cp {} modules \;; done
    printf %s "$programs" | while read -r program; do
        cp "$program" bin
        ldd "$program" | grep -o '/[^ ]*' | xargs -r cp -L --parents -t .
    done
    printf %s "$files" | while read -r file; do cp -r --parents "$file" .; done
    find . | bin/busybox cpio -o -H newc -R 0:0 >"$image"
"#;

/// Writes the initramfs, and returns the path of the kernel that goes with it.
pub(super) fn build(config: &GuestConfig) -> Result<PathBuf> {
    let roots = env::var_os("GUEST_ROOT").unwrap_or("/".into());
    let roots = Vec::from_iter(env::split_paths(&roots));
    let find = |path: &str| {
        let places = roots.iter().flat_map(|root| [root.join(path), root.join("usr").join(path)]);
        let found = places.filter_map(|place| place.canonicalize().ok()).next();
        found.with_context(|| format!("there is no {path} under GUEST_ROOT"))
    };
    let kernels = fs::read_dir(find("boot")?)?.flatten().map(|entry| entry.file_name());
    let versions = kernels.filter_map(|it| Some(it.to_str()?.strip_prefix("vmlinuz-")?.to_owned()));
    let version = versions.max().context("there is no kernel under GUEST_ROOT")?;

    let tree = config.dir.join("tree");
    fs::create_dir_all(&tree)?;
    fs::write(tree.join("init"), init(&config.commands))?;
    fs::set_permissions(tree.join("init"), fs::Permissions::from_mode(0o755))?;
    let lines =
        |paths: &[PathBuf]| String::from_iter(paths.iter().map(|it| format!("{}\n", it.display())));
    let packed = Command::new("sh")
        .args(["-c", PACK, "pack"])
        .args([find("bin/busybox")?, find(&format!("lib/modules/{version}"))?])
        .args([MODULES, &lines(&config.programs), &lines(&config.files)])
        .arg(config.dir.join(FILE))
        .current_dir(&tree)
        .output()?;
    ensure!(packed.status.success(), "cannot pack: {}", String::from_utf8_lossy(&packed.stderr));
    fs::remove_dir_all(tree)?;
    find(&format!("boot/vmlinuz-{version}"))
}

/// The first program. It keeps the terminal open, so that nothing that is typed there is lost.
fn init(commands: &[String]) -> String {
    let commands = String::from_iter(commands.iter().map(|it| format!("({it}) &\n")));
    format!(
        "#!/bin/busybox sh
        /bin/busybox --install -s /bin
        mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev
        mkdir /dev/shm; mount -t tmpfs none /dev/shm
        unxz /modules/*.xz 2>/dev/null
        for name in {MODULES} {MODULES}; do insmod /modules/$name.ko 2>/dev/null; done
        ip link set lo up; ip link set eth0 up; ip address add {address}/24 dev eth0
        exec 3<>{terminal}; stty raw -echo <&3
        {commands}
        while :; do sleep 1000; done",
        address = Guest::ADDRESS,
        terminal = Guest::TERMINAL,
    )
}
