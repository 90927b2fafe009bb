package inforce

import (
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"unicode/utf8"
)

var errNotUTF8 = errors.New("a string is not UTF-8")

// marshal is [json.Marshal], but fails where that would turn bad UTF-8 into U+FFFD. Two different
// values of a context would then be equal.
func marshal(value any) ([]byte, error) {
	// First, since it finds cycles.
	text, err := json.Marshal(value)
	if err == nil && !isUTF8(reflect.ValueOf(value)) {
		return nil, errNotUTF8
	}
	return text, err
}

// isUTF8 looks at each string in value that encoding/json would spell.
func isUTF8(value reflect.Value) bool {
	kind := value.Kind()
	if kind == reflect.Pointer || kind == reflect.Interface {
		return isUTF8(value.Elem())
	}
	switch own := receiver(value).(type) {
	case json.Marshaler:
		return true
	case encoding.TextMarshaler:
		text, err := own.MarshalText()
		return err == nil && utf8.Valid(text)
	}
	switch kind {
	case reflect.String:
		return utf8.ValidString(value.String())
	case reflect.Map, reflect.Slice, reflect.Array:
		for key, item := range value.Seq2() {
			if !isUTF8(key) || !isUTF8(item) {
				return false
			}
		}
	case reflect.Struct:
		for index := range value.NumField() {
			field := value.Type().Field(index)
			isSpelled := (field.IsExported() || field.Anonymous) && field.Tag.Get("json") != "-"
			if isSpelled && !isUTF8(value.Field(index)) {
				return false
			}
		}
	}
	return true
}

// receiver has the methods that encoding/json looks for in value.
func receiver(value reflect.Value) any {
	if !value.IsValid() || !value.CanInterface() {
		return nil
	}
	if value.CanAddr() {
		return value.Addr().Interface()
	}
	return value.Interface()
}
