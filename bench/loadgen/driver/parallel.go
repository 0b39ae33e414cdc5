package driver

// RunInParallel calls task for each index below concurrency, all at once, and returns the first error.
func RunInParallel(concurrency int, task func(index int) error) error {
	results := make(chan error)
	for index := 0; index < concurrency; index++ {
		go func(index int) { results <- task(index) }(index)
	}
	var firstError error
	for index := 0; index < concurrency; index++ {
		if err := <-results; firstError == nil {
			firstError = err
		}
	}
	return firstError
}
