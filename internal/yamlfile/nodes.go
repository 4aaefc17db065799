package yamlfile

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// These functions see through aliases and merge keys. Load has refused any file in which those make a cycle.

func resolve(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}

// An entry is one field of a mapping.
type entry struct{ key, value *yaml.Node }

func (e entry) name() string { return resolve(e.key).Value }

// entries lists a mapping's own fields, and then those that it merges and does not override.
func entries(n *yaml.Node) (all []entry) {
	n = resolve(n)
	var merged []*yaml.Node
	for i := 0; n.Kind == yaml.MappingNode && i+1 < len(n.Content); i += 2 {
		key, value := n.Content[i], n.Content[i+1]
		switch {
		case key.ShortTag() != "!!merge":
			all = append(all, entry{key, value})
		case resolve(value).Kind == yaml.SequenceNode:
			merged = append(merged, resolve(value).Content...)
		default:
			merged = append(merged, value)
		}
	}
	for _, other := range merged {
		for _, e := range entries(other) {
			if !slices.ContainsFunc(all, func(have entry) bool { return have.name() == e.name() }) {
				all = append(all, e)
			}
		}
	}
	return all
}

// child returns the value with a field name or a list index, or nil.
func child(n *yaml.Node, step any) *yaml.Node {
	n = resolve(n)
	if i, ok := step.(int); ok && n.Kind == yaml.SequenceNode && i < len(n.Content) {
		return n.Content[i]
	}
	for _, e := range entries(n) {
		if e.name() == step {
			return e.value
		}
	}
	return nil
}

func blank(n *yaml.Node) bool {
	n = resolve(n)
	if n.Kind == yaml.ScalarNode {
		return isNull(n) || strings.TrimSpace(n.Value) == ""
	}
	return len(n.Content) == 0 || slices.ContainsFunc(n.Content, blank)
}
