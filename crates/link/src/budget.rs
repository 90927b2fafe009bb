//! Divides the process's file descriptors, so that connections cannot take those that the log needs.

use nix::sys::resource::{Resource, getrlimit};

/// These bound memory, where the limit on files is so high that it does not.
const MAX_HTTP: usize = 16_384;
const MAX_HANDSHAKES: usize = 8_192;
const MAX_LINKS: usize = 131_072;

/// For the log, snapshots, the audit trail, threads, and links to other nodes.
const RESERVED_FILES: usize = 512;

/// What Linux usually allows, should it not say.
const USUAL_FILES: u64 = 1_024;

/// The most connections of each kind. Together they leave the reserve untouched.
#[derive(Clone, Copy, Debug)]
pub struct FileBudget {
    /// HTTP connections.
    pub http: usize,
    /// Connections to the link port that have not authenticated yet.
    pub handshakes: usize,
    /// Links that others have opened.
    pub links: usize,
}

impl FileBudget {
    /// By this process's present limit.
    pub fn of_this_process() -> Self {
        let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(USUAL_FILES, |(soft, _)| soft);
        Self::of(files.try_into().unwrap_or(usize::MAX))
    }

    fn of(files: usize) -> Self {
        let http = MAX_HTTP.min(files / 8);
        let handshakes = MAX_HANDSHAKES.min(files / 12);
        let links = files - http - handshakes - RESERVED_FILES.min(files / 4);
        Self { http, handshakes, links: links.min(MAX_LINKS) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_of_all_kinds_leave_files_for_the_log() {
        for (files, left) in [(256, 64), (2_048, 512), (65_536, 512), (usize::MAX, 512)] {
            let FileBudget { http, handshakes, links } = FileBudget::of(files);
            assert!(http + handshakes + links <= files - left && handshakes > 0, "{files}");
        }
    }

    #[test]
    fn twenty_thousand_files_hold_9600_private_caches_while_one_node_of_three_is_down() {
        assert!(FileBudget::of(20_000).links > 9_600 + 9_600 / 2);
    }
}
