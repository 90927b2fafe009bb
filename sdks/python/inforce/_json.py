"""JSON for the native module."""

import json

# Escaped, two lone surrogates in a row would be read as one character of another name.
_ENCODER = json.JSONEncoder(ensure_ascii=False)


def encode(value: object) -> bytes:
    return _ENCODER.encode(value).encode(errors="surrogatepass")
