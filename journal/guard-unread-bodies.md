# A body that the application leaves unread

## The problem

The guard ends a link after a request with a body, and says `Connection: close`. An application that ignores this, and reads no body, parses the body as its next request. That ran as a `DELETE` in another ward under another's name, 5 times of 5.

## The options

Only the last was built. The others failed on paper.

| option | why not |
| --- | --- |
| Refuse a `GET` with a body. | A `POST` that the application turns down is left unread too. |
| Close the link once the reply has come. | The guard does. The body is in the application's buffer by then. |
| Send the body only once the application reads. | Nothing shows that. Servers answer `Expect: 100-continue` before the handler runs. |
| Send every body in chunks, which no server takes for a request. | Many WSGI servers then hand over an empty body, with no error. |
| Refuse a request line anywhere in a body. | It would cut uploads of captures, transcripts and batches for every application, to protect the few that are doubly careless. |
| **Refuse a body that begins like a request, or has a head that names a subject.** | Chosen. |

An application that reads nothing starts at the body's first byte, so the first rule covers it. We assume that it closes at a line that is no request, as servers do. One that reads a part can be made to start anywhere. The second rule keeps the sender from acting under any name there.

The search keeps a few bytes of state, so it does not matter where a body's pieces end. A short body gets a 400. A long one has begun to pass, so both sides are reset before the piece that completes the match.

## The second attempt

An independent tester broke those rules both ways. [`GET x` and a bare CR got a request through](bugs/unread_body_passes_the_screen.md), and ["Get help: call 112" did not pass](bugs/guard_rejects_plain_notes.md). Both came of guessing at a server's parser, so we looked for one rule that needs no guess.

| option | verdict |
| --- | --- |
| Reject only the subject's header, since nothing acts as somebody without it. | Not enough alone. The guard is for applications that check nothing, and those run a `DELETE` that names nobody. |
| Cut the link when the one reply has ended. | As above: the guard does, and the application has read the body into its buffer with the head. |
| Hold a doubtful body back for a while, to see whether the reply comes without it. | The sender picks a slow page. |
| **Two rules, each as wide as it can be without touching plain text.** | Chosen. |

**The subject.** No line may begin with its header, once `HTTP/` or `GET` has come anywhere before. Any control character ends a line, and so does the end of a piece, because the framing of chunks puts a CRLF there. Nothing ends the search. The condition is there for a header such as `User`, with which a note may well begin a line.

**The request line.** A whole line is judged. It is a request if it has three words and the last is a numbered version, or has a method, a path and a version, or is `GET` and a path. The old rule had one answer for two questions: whether a line does harm, and whether a server goes on behind it. Now a first line that a server might answer, which is one with two words, `GET` or a version, is not rejected. It only makes the screen judge every later line too. A multipart body begins with one word, so its parts may still quote requests.

## What stays open

A request with no subject, in the middle of a body, passes. It runs only in an application that reads part of a body or goes on after a malformed line, ignores `Connection: close`, and acts for nobody. `known_issue_a_request_with_no_subject_in_the_middle_of_a_half_read_body_passes` shows it.
