//! The ledger from outside: against its slow reference model on random histories, and case by case.

mod cases;
mod histories;
mod large;
mod lockouts;
mod long_lists;
mod receipts;
mod reference;
mod relations;
mod replica;
mod scopes;
mod search;
