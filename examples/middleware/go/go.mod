module server

go 1.24

require inforce v0.0.0

replace inforce => ../../../sdks/go
