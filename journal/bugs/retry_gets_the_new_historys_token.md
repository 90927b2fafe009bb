# After a restore, a skip or a forced excuse, a retry gets another token

State: no bug.

**How it showed.** A request was acknowledged, a new history was founded, and the request was sent again under its `id`. It got the first outcome and position, and applied nothing, but its token was the new history's. Promise 7 said "the same position and token".

**Why it is right.** A token names a position in one history, and tokens from before a restore have been promised to be refused from the start. A skip and [a forced excuse](lost_token_is_honoured.md) must refuse them too, since the same position may now mean something else.
The first token would therefore get every check refused, although the request is in force. The new one says what a token is for: a check with it reflects this request. The outcome and the position, by which a caller knows that nothing applied twice, are the same.
[Promise 7](../../docs/guarantees.md) and [the page on requests](../../docs/requests.md) now say which token a retry gets.
