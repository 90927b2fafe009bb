package inforce

import (
	"errors"
	"testing"
	"time"
)

func TestAContextThatIsNotUTF8IsAnError(t *testing.T) {
	type badge struct {
		Ward    *string
		Ignored string `json:"-"`
	}
	fake := NewFake()
	for text, isValid := range map[string]bool{"a\xff": false, "a\uFFFD": true} {
		for _, context := range []map[string]any{
			{"ward": text, "bytes": []byte{0xff}, "at": time.Now(), "none": nil},
			{text: 1},
			{"wards": []any{map[string][]string{"a": {text}}}},
			{"badges": []badge{{}, {&text, "\xff"}}},
		} {
			condition := Condition{Name: "c", Context: context}
			tuples := []Tuple{{"user:ana", "treats", "chart:1", &condition}}
			for _, options := range []StoreOptions{{Context: context}, {ContextualTuples: tuples}} {
				if _, err := fake.Cache.StoreWith("s", options); errors.Is(err, ErrBadArgument) == isValid {
					t.Errorf("a handle with %q: %v", context, err)
				}
			}
			change := WriteTuple("s", "user:ana", "treats", "chart:1").When(condition)
			_, err := fake.Admin.Write(t.Context(), Request{Changes: []Change{change}})
			var failure *Error
			if !errors.As(err, &failure) || (failure.Message == errNotUTF8.Error()) == isValid {
				t.Errorf("a write with %q: %v", context, err)
			}
		}
	}
}
