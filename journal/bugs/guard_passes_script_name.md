# The header `SCRIPT_NAME` took a request to another ward

State: mended.

**How it showed.** An independent tester of clients ran Flask under gunicorn. `GET /wards/4/wards/5/notes` with `SCRIPT_NAME: /wards/4` gave ward 5's notes. It takes a front proxy that passes underscores.

**Cause.** gunicorn believes that header from loopback, where the guard is, and cuts it off the path.

**Fix.** The guard removes it, as it does `PATH_INFO`. `X-Script-Name` and `X-Forwarded-Prefix` pass: an application reads those only if it is set up to, and its front proxy must then overwrite them.

**Test.** `no_header_moves_the_start_of_the_path`, in `sessions/guard/requests.rs`.

**Cost.** An application that got its prefix so must get it from its environment.
