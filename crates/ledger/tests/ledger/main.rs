//! The ledger from outside: against its slow twin on random histories, and case by case.

mod cases;
mod histories;
mod lockouts;
mod replica;
mod scopes;
mod twin;
