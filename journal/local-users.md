# A server's other users

**Decision.** On loopback, an agent asks the kernel which user is calling, and admits those who may read the region. The agent and each worker walk the region's path, and refuse a step that a stranger can change.

**Status: stands.**

## The problem

The region has mode 640, but there were two ways around that. The user `nobody` asked an agent on loopback about 1,000 patients in one request.
And a user who made the region's directory first could link in another cluster's region, from which a worker allowed. All four tests in `local_users.rs` fail on 0.1.0.

## Who is calling

| option | verdict |
| --- | --- |
| Require a token on every port. | It breaks every proxy and script that has none. |
| Read `/proc/net/tcp`. | It lists every socket for each connection. |
| Find the process by `/proc/*/fd`. | It is exact, but takes the right to trace that process. |
| Take groups from the user database. | It lacks those that systemd, Kubernetes and nginx hand out, and our static binary loads no NSS module. |
| **One `sock_diag` look-up for the user, and `/proc/PID/status` for the groups.** | Chosen. Its unit is the user, so one process in the group admits all of that user's. |

A closed socket lingers as if it were root's, and after that the kernel answers with a listener on its port. So the reply must have an inode, and both ports.

These are the medians of 500 new connections with one check each, in three runs, on a loaded machine with about 600 processes. The old agent is a release build and the new one a debug build, so the differences are upper bounds. Later checks on a connection make no look-up.

| caller | before, µs | after, µs |
| --- | --- | --- |
| root | 90, 84, 164 | 125, 117, 227 |
| in the region's group | 173, 123, 100 | 316, 212, 185 |
| a stranger, for whom `/proc` is searched | 258, 246, 219 | 2,390, 2,110, 1,876, and a 401 |

Refusing every foreign `Host` would break both example proxies: nginx sent `agent`, and Envoy repeats its client's. Their requests lack `User-Agent` and `Accept-Encoding`, which a page cannot remove, so that is the exception.
The examples of 0.1.0 pass unchanged. No browser was tried.

## Who can supply a region

Checking in the agent is not enough. If it refuses to start, the stranger's region is still there for the workers. They are not told the agent's user, so they accept any one owner of the file and its directories.
If that owner merely came first to a sticky directory, the region must also have one of the worker's groups. A worker that is root, or shares a group with the stranger, cannot tell. Only a directory made at boot protects those.

Our first rule also refused a sticky directory as the region's own. That was wrong, since a tmpfs mounted for the region has mode 1777, and taking the file's name is no worse than taking a directory's.
The first walk also allocated in every refused check, and would have followed the text of `/proc/PID/root`.

A directory that its group may write to is refused even if the group seems to have one member, since `/etc/group` does not list them all.
