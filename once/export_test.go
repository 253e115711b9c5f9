package once

import "larchfield.example/unidose/internal/core/record"

// RecordOf returns a stored record as the application's doors get it.
func RecordOf[R any](app App[R], stored []byte) (*Record[R], error) {
	return (&Server[R]{}).typed(record.Decode(app.Definition(), stored))
}
