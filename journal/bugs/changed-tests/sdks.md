# Tests that changed with the fixes to the SDKs' clients

| test | change | verdict |
| --- | --- | --- |
| `test_what_cannot_have_been_applied_says_so` | The SDK makes up the id. C cannot, so it expects `unknown` for a wrong token and for no node. | It was needed: under a caller's id, `not_applied` was untrue. It is as strict for the others, and a new test covers a given id. |
| the stand-ins | They record ages and can pace their reading, and their receipt has a verdict. | No limit or timing of an existing test changed. Pacing is off by default. |
| the drivers | An empty id leaves it to the SDK. | It was needed for the first row. |
