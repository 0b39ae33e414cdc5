package workload

import (
	"fmt"
	"math"
	"math/rand"
)

const zipfExponent = 0.99

// sampler returns an index below the count that it was created for.
type sampler func(random *rand.Rand) int

// newZipfSampler uses the method of Gray et al., "Quickly Generating Billion-Record Synthetic Databases", as YCSB
// does. The standard library's Zipf requires an exponent above 1.
func newZipfSampler(count int) sampler {
	var weightSum float64
	for rank := 1; rank <= count; rank++ {
		weightSum += math.Pow(float64(rank), -zipfExponent)
	}
	firstTwoWeights := 1 + math.Pow(2, -zipfExponent)
	eta := (1 - math.Pow(2/float64(count), 1-zipfExponent)) / (1 - firstTwoWeights/weightSum)
	return func(random *rand.Rand) int {
		uniform := random.Float64()
		switch {
		case uniform*weightSum < 1:
			return 0
		case uniform*weightSum < firstTwoWeights:
			return 1
		}
		return int(float64(count)*math.Pow(eta*uniform-eta+1, 1/(1-zipfExponent))) % count
	}
}

func newSampler(distribution string, count int) (sampler, error) {
	switch distribution {
	case "zipf":
		return newZipfSampler(count), nil
	case "uniform":
		return func(random *rand.Rand) int { return random.Intn(count) }, nil
	case "hottest":
		return func(*rand.Rand) int { return 0 }, nil
	}
	return nil, fmt.Errorf("unknown distribution %q; expected zipf, uniform or hottest", distribution)
}

// keySpace numbers the partition keys of one table over all tenants. Tenant t owns a contiguous range.
type keySpace struct {
	tenantCount, keysPerTenant int
}

func newKeySpace(tenantCount, keyCount int) keySpace {
	return keySpace{tenantCount, (keyCount + tenantCount - 1) / tenantCount}
}

func (s keySpace) getKeyCount() int      { return s.tenantCount * s.keysPerTenant }
func (s keySpace) getTenant(key int) int { return key / s.keysPerTenant }

// newKeySampler draws a tenant and then one of its keys, both from distribution.
func (s keySpace) newKeySampler(distribution string) (sampler, error) {
	sampleTenant, err := newSampler(distribution, s.tenantCount)
	if err != nil {
		return nil, err
	}
	sampleKey, err := newSampler(distribution, s.keysPerTenant)
	return func(random *rand.Rand) int { return sampleTenant(random)*s.keysPerTenant + sampleKey(random) }, err
}
