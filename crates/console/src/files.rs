//! Every file of `web/`. They are listed by hand so that the crate needs no build script; one that
//! is left out fails every browser test.

macro_rules! embed {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../web/", $name)))),*]
    };
}

/// Each file's name and text.
pub(crate) const FILES: &[(&str, &str)] = embed![
    "api.js",
    "css/content.css",
    "css/controls.css",
    "css/dialog.css",
    "css/fleet.css",
    "css/shell.css",
    "css/theme.css",
    "index.html",
    "logo.svg",
    "main.js",
    "pages/audit/csv.js",
    "pages/audit/lines.js",
    "pages/audit/page.js",
    "pages/check.js",
    "pages/directory.js",
    "pages/fleet/nodes.js",
    "pages/fleet/page.js",
    "pages/fleet/servers.js",
    "pages/fleet/waits.js",
    "pages/fleet/wall.js",
    "pages/offboard/impact.js",
    "pages/offboard/list.js",
    "pages/offboard/page.js",
    "pages/profile/changes.js",
    "pages/profile/page.js",
    "pages/profile/tables.js",
    "pages/sign-in.js",
    "route.js",
    "session.js",
    "shell.js",
    "ui/dialog.js",
    "ui/dom.js",
    "ui/form.js",
    "ui/format.js",
    "ui/icon.js",
    "ui/layout.js",
    "ui/loading.js",
    "ui/name.js",
    "ui/progress.js",
    "ui/stages.js",
    "ui/table.js",
    "ui/theme.js",
    "write.js",
];
