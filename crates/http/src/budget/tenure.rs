//! Keeps a connection from making way for others or timing out, while it carries a reply that must not break off.

use std::sync::Arc;

use inforce_api::{Problem, ProblemKind};

use super::{Charge, Connection, Payer};

/// It lasts until it is dropped.
pub struct Tenure(Arc<Connection>);

impl Tenure {
    /// That of the current request's connection. A caller who can be told from others needs none,
    /// since whoever has the most connections makes way.
    pub fn take() -> Result<Option<Self>, Problem> {
        let charge = Charge::current().filter(|it| matches!(it.payer(), Payer::Connection(_)));
        let Some(connection) = charge.map(|it| it.connection()) else { return Ok(None) };
        if connection.accounts.books.lock().places.keep(connection.id) {
            return Ok(Some(Self(connection)));
        }
        let detail = "this port has as many streams as it can keep: let one serve many requests";
        Err(Problem::new(ProblemKind::Overloaded, detail))
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.0.accounts.books.lock().places.let_go(self.0.id);
    }
}
