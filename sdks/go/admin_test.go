package inforce

import (
	"strconv"
	"testing"
	"time"
	"unsafe"
)

// clocks mirrors time.Time, which has no method that moves one of its two clocks alone.
type clocks struct {
	wall      uint64
	monotonic int64
	location  *time.Location
}

// ago is a time at which the two clocks were so far behind what they read now.
func ago(byWall, byMonotonic time.Duration) time.Time {
	then := time.Now().Add(-byWall)
	(*clocks)(unsafe.Pointer(&then)).monotonic += int64(byWall - byMonotonic)
	return then
}

func TestAgeCountsASleepAndIgnoresAClockThatIsSetBack(t *testing.T) {
	slept, setBack := ago(2*time.Hour, 0), ago(0, 2*time.Hour)
	if time.Since(slept) > time.Hour || time.Since(setBack) < time.Hour {
		t.Fatal("time.Time is no longer laid out as this test assumes")
	}
	for name, firstSent := range map[string]time.Time{"slept": slept, "set back": setBack} {
		if age, _ := strconv.Atoi(write{firstSent: firstSent}.age()); age < 7000 {
			t.Errorf("%s: the age is %d s", name, age)
		}
	}
}
