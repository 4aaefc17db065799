package cli

import (
	"testing"

	"reprise.dev/reprise/internal/task"
)

// Only a task that fails is given to another worker.
func TestAStorysTaskThatHasNoAnswerFails(t *testing.T) {
	d := task.InProcess(nil)
	defer d.Close()
	if answer, err := storyTask.One(t.Context(), d, task.Task[storyOrder]{Args: storyOrder{Symptom: "("}}); err == nil {
		t.Errorf("it answers %+v", answer)
	}
}
