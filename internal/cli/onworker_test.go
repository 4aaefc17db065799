package cli

import (
	"errors"
	"fmt"
	"testing"

	"reprise.dev/reprise/internal/window"
)

func TestAWorkersFailureDoesNotAdviseCarryingOnInItsFolder(t *testing.T) {
	if text := failureOf(fmt.Errorf("fetching: %w", &window.Resumable{Err: errors.New("the disk is full")})).Text; text != "fetching: the disk is full" {
		t.Error(text)
	}
}
