//! Whether another user could read a file, by the modes and access control lists on the way to it.
//!
//! The kernel answers that only for the process that asks, so this follows `acl(5)`.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::getxattr;
use rustix::io::Errno;

const READ: u32 = 0o4;
const SEARCH: u32 = 0o1;

/// Room for a list's version, and 511 entries.
const MAX_LIST_BYTES: usize = 4 << 10;

const NAMED_USER: u8 = 0x02;
const OWNING_GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;

/// The permissions of a file, and then of each directory above it.
pub(super) struct FileAccess(Vec<Permissions>);

struct Permissions {
    owner: u32,
    mode: u32,
    users: Vec<Entry>,
    groups: Vec<Entry>,
}

struct Entry {
    id: u32,
    bits: u32,
}

impl FileAccess {
    pub(super) fn of(file: &Path) -> io::Result<Self> {
        file.canonicalize()?.ancestors().map(Permissions::of).collect::<io::Result<_>>().map(Self)
    }

    pub(super) fn lets_read(&self, user: u32, groups: &[u32]) -> bool {
        let needs = std::iter::once(READ).chain(std::iter::repeat(SEARCH));
        self.0.iter().zip(needs).all(|(step, need)| step.bits_for(user, groups) & need != 0)
    }
}

impl Permissions {
    fn of(path: &Path) -> io::Result<Self> {
        let found = path.metadata()?;
        let mut list = [0; MAX_LIST_BYTES];
        let length = match getxattr(path, "system.posix_acl_access", &mut list) {
            Err(Errno::NODATA | Errno::NOTSUP) => 0,
            read => read?,
        };
        Ok(Self::new(found.uid(), found.gid(), found.mode(), &list[..length]))
    }

    /// A `list` is a version of 4 bytes, and then entries of a tag, the permissions and an id.
    fn new(owner: u32, group: u32, mode: u32, list: &[u8]) -> Self {
        let mut permissions = Self { owner, mode, users: Vec::new(), groups: Vec::new() };
        let Some(entries) = list.get(4..) else {
            permissions.groups.push(Entry { id: group, bits: mode >> 3 });
            return permissions;
        };
        for &[tag, _, bits, _, id @ ..] in entries.as_chunks::<8>().0 {
            let entry = Entry { id: u32::from_le_bytes(id), bits: bits.into() };
            match tag {
                NAMED_USER => permissions.users.push(entry),
                OWNING_GROUP => permissions.groups.push(Entry { id: group, ..entry }),
                NAMED_GROUP => permissions.groups.push(entry),
                // The mode repeats the others.
                _ => {}
            }
        }
        permissions
    }

    /// The first class that a user falls in decides, even if a later one would give more.
    fn bits_for(&self, user: u32, groups: &[u32]) -> u32 {
        if user == self.owner {
            return self.mode >> 6;
        }
        let named = self.users.iter().find(|it| it.id == user).map(|it| it.bits);
        let joined = self.groups.iter().filter(|it| groups.contains(&it.id)).map(|it| it.bits);
        let listed = named.or_else(|| joined.reduce(|all, bits| all | bits));
        listed.map_or(self.mode, |bits| bits & (self.mode >> 3))
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use rustix::fs::{XattrFlags, setxattr};

    use super::*;

    const PROXY: u32 = 61_001;
    const OTHER: u32 = 61_002;

    fn chmod(path: &Path, mode: u32) {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }

    #[test]
    fn reading_takes_the_files_mode_or_list_and_every_directory_above() {
        let dir = tempfile::tempdir_in("/dev/shm").unwrap();
        let file = dir.path().join("cache");
        fs::write(&file, "").unwrap();
        let group = file.metadata().unwrap().gid();
        let reads = |user, groups: &[u32]| FileAccess::of(&file).unwrap().lets_read(user, groups);
        chmod(dir.path(), 0o711);
        chmod(&file, 0o640);
        assert!(reads(PROXY, &[OTHER, group]) && !reads(PROXY, &[OTHER]));
        chmod(&file, 0o604);
        assert!(!reads(PROXY, &[group]) && reads(PROXY, &[OTHER]));

        // user::rw-, user:PROXY:r--, group::---, group:PROXY:r--, mask::r--, other::---
        let mut list = vec![2, 0, 0, 0];
        for (tag, bits) in [(1, 6), (2, 4), (4, 0), (8, 4), (0x10, 4), (0x20, 0)] {
            list.extend([[tag, 0, bits, 0], PROXY.to_le_bytes()].as_flattened());
        }
        setxattr(&file, "system.posix_acl_access", &list, XattrFlags::empty()).unwrap();
        assert!(reads(PROXY, &[]) && reads(OTHER, &[group, PROXY]) && !reads(OTHER, &[group]));
        chmod(&file, 0o600);
        assert!(!reads(PROXY, &[]), "the mask was ignored");
        chmod(&file, 0o640);
        chmod(dir.path(), 0o700);
        assert!(!reads(PROXY, &[group]), "the directory was ignored");
    }
}
