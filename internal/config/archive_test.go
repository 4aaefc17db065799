package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise.dev/reprise/internal/must"
)

func TestADirectoryBucketIsRefused(t *testing.T) {
	for bucket, refused := range map[string]bool{"logs": false, "logs--usw2-az1--x-s3": true, "logs--usw2-az1--xa-s3": true} {
		path := filepath.Join(t.TempDir(), "config.yaml")
		text := "archive: s3://" + bucket + "?region=us-west-2\nclusters: [{name: us, recorders: [{name: a, address: 'localhost:1'}]}]\n"
		must.Do(t, os.WriteFile(path, []byte(text), 0o600))
		if _, err := Load(path); refused != (err != nil) || refused && !strings.Contains(err.Error(), "directory bucket") {
			t.Errorf("%s: %v", bucket, err)
		}
	}
}
