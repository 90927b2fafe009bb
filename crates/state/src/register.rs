//! Lets a receipt ask, at leisure, who had a name before its request.

use std::sync::Arc;

use inforce_ledger::Register;
use inforce_rights::Administrators;
use inforce_scim::Directory;

struct Names {
    directory: Directory,
    administrators: Arc<Administrators>,
}

/// It shares the memory of both.
pub(crate) fn of(directory: &Directory, administrators: &Arc<Administrators>) -> Box<dyn Register> {
    Box::new(Names { directory: directory.clone(), administrators: administrators.clone() })
}

impl Register for Names {
    fn has_user_in_any_case(&self, name: &str) -> bool {
        self.directory.has_user_in_any_case(name)
    }

    fn has_group(&self, name: &str) -> bool {
        self.directory.has_group(name)
    }

    fn has_user_or_administrator(&self, name: &str) -> bool {
        self.directory.has_user(name) || self.administrators.contains(name)
    }
}
