//! The ledger's forward region, and the lens through which the ledger reads it.

use std::sync::Arc;

use inforce_index::{Lens, Observer, Pinned, View, Writer};

use crate::name_set::NameSet;

pub(crate) struct Index {
    source: Source,
    lens: Option<Arc<Lens>>,
}

#[expect(clippy::large_enum_variant, reason = "a ledger has one")]
enum Source {
    Live(Writer),
    /// That of a [fork](crate::Ledger::fork).
    Pinned(Pinned),
}

impl Index {
    pub(crate) fn new(writer: Writer) -> Self {
        Self { source: Source::Live(writer), lens: None }
    }

    pub(crate) fn fork(&self) -> Self {
        Self { source: Source::Pinned(self.pin()), lens: self.lens.clone() }
    }

    pub(crate) fn view(&self) -> View<'_> {
        self.bare_view().through(self.lens.as_deref())
    }

    /// With every name that is stored, and unobserved.
    pub(crate) fn bare_view(&self) -> View<'_> {
        match &self.source {
            Source::Live(writer) => writer.view(),
            Source::Pinned(pinned) => pinned.view().through(None),
        }
    }

    pub(crate) fn pin(&self) -> Pinned {
        let pinned = match &self.source {
            Source::Live(writer) => writer.pin(),
            Source::Pinned(pinned) => pinned.clone(),
        };
        pinned.through(self.lens.clone())
    }

    pub(crate) fn writer(&mut self) -> &mut Writer {
        let Source::Live(writer) = &mut self.source else { panic!("a fork is never written") };
        writer
    }

    pub(crate) fn hide(&mut self, names: Option<&NameSet>) {
        let names = names.filter(|it| !it.is_empty()).cloned();
        let hidden = names.map(|it| Arc::new(move |space, id| it.contains(space, id)) as _);
        self.set_lens(Lens {
            hidden,
            observer: self.lens.as_ref().and_then(|it| it.observer.clone()),
            halt: None,
        });
    }

    /// Returns the lens for the reverse index, which has no names to hide.
    pub(crate) fn observe(&mut self, observer: Option<Arc<dyn Observer>>) -> Option<Arc<Lens>> {
        self.set_lens(Lens {
            hidden: self.lens.as_ref().and_then(|it| it.hidden.clone()),
            observer,
            halt: None,
        });
        self.lens.clone().filter(|it| it.observer.is_some())
    }

    fn set_lens(&mut self, lens: Lens) {
        self.lens = (lens.hidden.is_some() || lens.observer.is_some()).then(|| Arc::new(lens));
    }
}
