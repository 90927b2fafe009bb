# Tests that changed with the rules for a server's other users and for the SDKs' results

No limit, timing, workload or seed changed.

| test | change | why |
| --- | --- | --- |
| the index's `lifecycle` and `damage` tests, the worker's tests, and `a_deleted_region_directory_comes_back_…` | Their directories have an explicit mode, and the index's are in `/dev/shm`. | Under the umask 002 a region would be refused there. |
| `nginx_guards_an_application`, `envoy_guards_an_application` | The client sends a foreign `Host` and a browser's headers. | The proxy must still be admitted. |
| `test_a_write_is_refused_for_the_mistakes_that_it_names` | It also waives the safeguard. | That option is new. |
| the C driver | It spells the verdict from `verdict` and `access_remains`. | The header changed. |

## A model's second reading

All are as strict, and the proxies' tests are stricter. The SDKs' old assertions remain beside the new ones.
