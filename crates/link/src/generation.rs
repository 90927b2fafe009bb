//! The generations of a server's tokens and certificates, and how the list of revocations names them.
//!
//! The list has two kinds of id for a server. One ends a single generation, and so begins the next.
//! The other is a *floor*, which ends all below a number, even those that a restore has forgotten.

use std::fmt;
use std::ops::RangeInclusive;

use inforce_protocol::{CacheName, CertificateId};

use crate::Identity;
use crate::certificate::certificate_id;

/// Follows the number, in a DNS name that stands beside the identity.
const GENERATION_SUFFIX: &str = ".generation.cache.inforce";

/// A number that rises whenever a server is revoked. That ends all the tokens and certificates of its
/// generation, known or not. The name can then enrol again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(u64);

impl Generation {
    /// The one that `server` is in, by the sorted list of what has been `revoked`.
    pub fn of(server: CacheName, revoked: &[CertificateId]) -> Self {
        let floors = Self::floors(server);
        let last = revoked[..revoked.partition_point(|id| id <= floors.end())].last();
        let Self(floor) = Self::of_floor(last.filter(|id| floors.contains(id)));
        let is_over = |number: &u64| revoked.binary_search(&Self(*number).id(server)).is_ok();
        Self(floor + (floor..u64::MAX).take_while(is_over).count() as u64)
    }

    /// The id by which it alone is revoked.
    pub fn id(self, server: CacheName) -> CertificateId {
        // Logs hold the ids that earlier releases made of 4 bytes.
        let width = if u32::try_from(self.0).is_ok() { 4 } else { 8 };
        id_for(server, &self.0.to_le_bytes()[..width])
    }

    /// The id that revokes it, and every other that any history has begun before `unix_ms`.
    pub fn floor_above(self, server: CacheName, unix_ms: u64) -> CertificateId {
        Self(unix_ms.max(self.0.saturating_add(1))).floor(server)
    }

    /// The ids of all the floors that `server` could have, from the lowest to the highest.
    pub(crate) fn floors(server: CacheName) -> RangeInclusive<CertificateId> {
        Self(0).floor(server)..=Self(u64::MAX).floor(server)
    }

    /// The one that a `floor` begins, or else the first.
    pub(crate) fn of_floor(floor: Option<&CertificateId>) -> Self {
        Self(floor.map_or(0, |id| u128::from_be_bytes(id.0) as u64))
    }

    pub(crate) fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    pub(crate) fn parse(dns_name: &str) -> Option<Self> {
        dns_name.strip_suffix(GENERATION_SUFFIX)?.parse().ok().map(Self)
    }

    fn floor(self, server: CacheName) -> CertificateId {
        let CertificateId(mut id) = id_for(server, b"floor");
        id[8..].copy_from_slice(&self.0.to_be_bytes());
        CertificateId(id)
    }
}

/// As a DNS name.
impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{GENERATION_SUFFIX}", self.0)
    }
}

fn id_for(server: CacheName, serial: &[u8]) -> CertificateId {
    certificate_id(Identity::Cache(server).to_string().as_bytes(), serial)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generations_count_on_from_the_highest_floor_of_their_own_server() {
        let [web, other] = ["web", "other"].map(|it| it.parse().unwrap());
        let mut revoked = vec![Generation(0).floor_above(other, 1 << 50)];
        let mut revoke = |id| {
            revoked.push(id);
            revoked.sort();
            Generation::of(web, &revoked)
        };
        let of_release_0_2 = certificate_id(b"web.cache.inforce", &0_u32.to_le_bytes());
        assert_eq!(revoke(of_release_0_2), Generation(1));
        let noon = 1 << 40;
        assert_eq!(revoke(Generation(1).floor_above(web, noon)), Generation(noon));
        assert_eq!(revoke(Generation(1).id(web)), Generation(noon));
        assert_eq!(revoke(Generation(noon).id(web)), Generation(noon + 1));
        assert_eq!(revoke(Generation(noon + 1).floor_above(web, noon)), Generation(noon + 2));
    }
}
