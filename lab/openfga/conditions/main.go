// Command conditions evaluates conditions with OpenFGA's own code.
//
// It reads one case a line, and prints a line of verdicts for each: "refused" if the model is
// invalid, or else one word for each context. crates/condition/tests/conditions/openfga.rs compares.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"os"
	"strconv"
	"strings"

	fga "github.com/openfga/api/proto/openfga/v1"
	"github.com/openfga/openfga/pkg/typesystem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/structpb"
)

type testCase struct {
	Condition json.RawMessage
	Contexts  []*structpb.Struct
}

func verdicts(it testCase) string {
	var definition fga.Condition
	if err := protojson.Unmarshal(it.Condition, &definition); err != nil {
		log.Fatal(err)
	}
	types, err := typesystem.New(&fga.AuthorizationModel{
		Conditions: map[string]*fga.Condition{"c": &definition},
	})
	if err != nil {
		log.Fatal(err)
	}
	condition, _ := types.GetCondition("c")
	// The budgets differ on purpose.
	if condition.WithMaxEvaluationCost(math.MaxInt64).Compile() != nil {
		return "refused"
	}
	var words []string
	for _, values := range it.Contexts {
		result, err := condition.Evaluate(context.Background(), values.GetFields())
		if err != nil || len(result.MissingParameters) > 0 {
			words = append(words, "error")
		} else {
			words = append(words, strconv.FormatBool(result.ConditionMet))
		}
	}
	return strings.Join(words, " ")
}

func main() {
	for cases := json.NewDecoder(os.Stdin); cases.More(); {
		var it testCase
		if err := cases.Decode(&it); err != nil {
			log.Fatal(err)
		}
		fmt.Println(verdicts(it))
	}
}
