// Linked into the static binary. Any other source of names in the host's nsswitch.conf would make
// our glibc load a module of the host's glibc, which can crash. These two are built in.
#include <nss.h>

__attribute__((constructor)) static void resolve_without_modules(void) {
    __nss_configure_lookup("hosts", "files dns");
    __nss_configure_lookup("passwd", "files");
}
