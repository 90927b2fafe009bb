//! Whether this machine is a guest.

use std::fs;
use std::path::Path;

/// Words by which firmware names a virtual machine. They give away a hypervisor that has been told
/// to hide from CPUID.
const FIRMWARE_WORDS: [&str; 9] = [
    "VMware",
    "QEMU",
    "KVM",
    "Xen",
    "VirtualBox",
    "Virtual Machine",
    "Parallels",
    "BHYVE",
    "Google Compute Engine",
];

/// The name of the hypervisor, for a person, or `None` if the machine shows that it has none.
pub fn hypervisor() -> Option<String> {
    named_by_system(Path::new("/sys")).or_else(named_by_processor)
}

fn named_by_system(sys: &Path) -> Option<String> {
    let read = |file| fs::read_to_string(sys.join(file)).ok();
    let firmware = ["class/dmi/id/sys_vendor", "class/dmi/id/product_name"].map(read);
    let is_virtual = |name: &String| FIRMWARE_WORDS.iter().any(|word| name.contains(word));
    let name = firmware.into_iter().flatten().find(is_virtual).or_else(|| read("hypervisor/type"));
    name.map(|name| name.trim().to_owned())
}

#[cfg(target_arch = "x86_64")]
fn named_by_processor() -> Option<String> {
    use std::arch::x86_64::__cpuid;

    const HYPERVISOR_PRESENT: u32 = 1 << 31;
    const VENDOR_LEAF: u32 = 0x4000_0000;

    (__cpuid(1).ecx & HYPERVISOR_PRESENT != 0).then(|| {
        let leaf = __cpuid(VENDOR_LEAF);
        let vendor = [leaf.ebx, leaf.ecx, leaf.edx].map(u32::to_le_bytes);
        let name = match vendor.as_flattened() {
            b"KVMKVMKVM\0\0\0" => "KVM",
            b"VMwareVMware" => "VMware",
            b"Microsoft Hv" => "Hyper-V",
            b"XenVMMXenVMM" => "Xen",
            b"TCGTCGTCGTCG" => "QEMU",
            _ => "unknown",
        };
        name.to_owned()
    })
}

/// Other processors give a program no way to rule a hypervisor out.
#[cfg(not(target_arch = "x86_64"))]
fn named_by_processor() -> Option<String> {
    Some("unknown".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named_by(vendor: &str, product: &str) -> Option<String> {
        let sys = tempfile::tempdir().unwrap();
        let dmi = sys.path().join("class/dmi/id");
        fs::create_dir_all(&dmi).unwrap();
        fs::write(dmi.join("sys_vendor"), format!("{vendor}\n")).unwrap();
        fs::write(dmi.join("product_name"), format!("{product}\n")).unwrap();
        named_by_system(sys.path())
    }

    #[test]
    fn firmware_gives_a_hypervisor_away_and_a_server_has_none() {
        assert_eq!(named_by("VMware, Inc.", "VMware20,1").unwrap(), "VMware, Inc.");
        assert_eq!(
            named_by("Microsoft Corporation", "Virtual Machine").unwrap(),
            "Virtual Machine"
        );
        assert_eq!(named_by("Dell Inc.", "PowerEdge R650"), None);
    }
}
