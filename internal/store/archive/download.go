package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"gocloud.dev/gcerrors"
)

// bodyAttempts is how often an object is asked for whose body breaks off. The SDK repeats a request, but never a body.
const bodyAttempts = 4

// errCold is the error for an object in an archive tier, which S3 gives only after a request to restore it.
var errCold = errors.New("it is in a storage class that must be restored before it is read; restore it, and keep lifecycle rules from moving the archive to such a class")

// download reads length bytes of an object from an offset, or all the rest if length is -1.
func (a *Archive) download(ctx context.Context, key string, offset, length int64) (b []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	for range bodyAttempts {
		r, refusal := a.bucket.NewRangeReader(ctx, key, offset, length, nil)
		if isCold(refusal) {
			return nil, fmt.Errorf("object %s: %w", key, errCold)
		} else if refusal != nil {
			return nil, refusal
		}
		b, err = io.ReadAll(r)
		_ = r.Close() // all that it holds has been read
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return b, err
}

func isCold(err error) bool {
	var answer interface{ ErrorCode() string }
	return errors.As(err, &answer) && answer.ErrorCode() == "InvalidObjectState"
}

var errDamaged = errors.New("it is damaged")

// Lacks reports whether an error is about an object, and not about reaching the bucket. Asking again will not help.
func Lacks(err error) bool {
	return errors.Is(err, errDamaged) || IsWithheld(err) || gcerrors.Code(err) == gcerrors.NotFound
}

// IsWithheld reports whether an error is about an object that may be whole, and that an operator can make readable.
func IsWithheld(err error) bool { return isUnsigned(err) || errors.Is(err, errCold) }
