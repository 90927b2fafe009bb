// Package openfga runs OpenFGA's own suites against the HTTP API at FGA_API_URL.
//
// The suites are a pinned dependency. crates/cli/tests/cluster/outside/openfga.rs starts the
// cluster, and compares the failures with exceptions.txt.
package openfga

import (
	"os"
	"testing"

	"github.com/openfga/openfga/tests/check"
	"github.com/openfga/openfga/tests/listobjects"
	"github.com/openfga/openfga/tests/listusers"
)

func fromEnvironment() client {
	url, token := os.Getenv("FGA_API_URL"), os.Getenv("FGA_API_TOKEN")
	return client{url: url, token: token, checkURL: os.Getenv("CHECK_URL")}
}

func TestCheck(t *testing.T) {
	check.RunAllTests(t, fromEnvironment())
	check.RunMatrixTests(t, "inforce", "none", fromEnvironment())
}

func TestListObjects(t *testing.T) {
	listobjects.RunAllTests(t, fromEnvironment())
	listobjects.RunMatrixTests(t, "inforce", "none", fromEnvironment())
}

func TestListUsers(t *testing.T) {
	listusers.RunAllTests(t, fromEnvironment())
}
