package cql

import "testing"

func TestTokensMatchThePythonDriver(t *testing.T) {
	for key, expected := range map[int64]int64{
		0:         2945182322382062539,
		1:         6292367497774912474,
		200:       6340006638963962074,
		123456789: 5616923877423390342,
		-1:        7071048584287372947,
	} {
		if token := ComputeToken(key); token != expected {
			t.Errorf("ComputeToken(%d) = %d, expected %d", key, token, expected)
		}
	}
}
