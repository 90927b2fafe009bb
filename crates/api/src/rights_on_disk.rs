//! How [`Rights`] are encoded. On disk, those that own no store have the bytes that release 0.1 gave them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Name, Rights, StoreName};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Rights")]
struct OnDisk {
    read: bool,
    change: bool,
    change_under: Vec<Name>,
    operate: bool,
    rest: OtherRights,
}

/// It stands where `provision` stood. Postcard writes its first two variants as it does `false` and `true`.
#[derive(Serialize, Deserialize)]
enum OtherRights {
    None,
    Provision,
    Owner { provision: bool, own_stores: Vec<StoreName> },
}

impl Serialize for Rights {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Self::serialize(self, to);
        }
        let Self { read, change, change_under, operate, provision, own_stores } = self.clone();
        let rest = match provision {
            _ if !own_stores.is_empty() => OtherRights::Owner { provision, own_stores },
            true => OtherRights::Provision,
            false => OtherRights::None,
        };
        OnDisk { read, change, change_under, operate, rest }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Rights {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            return Self::deserialize(from);
        }
        let OnDisk { read, change, change_under, operate, rest } = OnDisk::deserialize(from)?;
        let (provision, own_stores) = match rest {
            OtherRights::None => (false, Vec::new()),
            OtherRights::Provision => (true, Vec::new()),
            OtherRights::Owner { provision, own_stores } => (provision, own_stores),
        };
        Ok(Self { read, change, change_under, operate, provision, own_stores })
    }
}
