module driver

go 1.24

require inforce v0.0.0

replace inforce => ../../go
