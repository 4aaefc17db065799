package client

import (
	"net/http"
	"net/url"
	"os"
	"strings"

	"reprise.dev/reprise/internal/config"
)

// An Envelope says which recorder a call is meant for, and what the caller takes the fleet to be. All
// recorders share one certificate, so TLS cannot show that a wrong address led to another one.
type Envelope struct {
	Fleet     string // see config.Keys.Fleet; an injector has no key, and leaves it empty
	Cluster   string
	Recorder  string
	Members   []string // the cluster's recorders, as the caller's config lists them
	From      string   // the caller's cluster
	Clusters  []string // all that the caller's config lists, and their groups
	Recipient string   // an agent's; see config.Keys.RecipientFingerprint
	For       string   // the person for whom the caller says that it acts, if any
}

// OnBehalfVariable names the person for whom a team's server runs a command. The audit log gives that beside the certificate.
const OnBehalfVariable = "REPRISE_ON_BEHALF_OF"

func newEnvelope(cfg *config.Config, role config.Role, from string) (e Envelope, err error) {
	e.From, e.For = from, os.Getenv(OnBehalfVariable)
	for _, cluster := range cfg.Clusters {
		for _, g := range cluster.AllGroups() {
			e.Clusters = append(e.Clusters, g.Name)
		}
	}
	if role != config.RoleInjector {
		e.Fleet, err = cfg.Keys.Fleet()
	}
	if role == config.RoleAgent && err == nil {
		e.Recipient, err = cfg.Keys.RecipientFingerprint()
	}
	return e, err
}

// EnvelopeOf reads a call's envelope from its headers.
func EnvelopeOf(h http.Header) Envelope {
	person, _ := url.PathUnescape(h.Get("Reprise-For")) // one that is malformed names nobody
	return Envelope{
		Fleet: h.Get("Reprise-Fleet"), Cluster: h.Get("Reprise-Cluster"), Recorder: h.Get("Reprise-Recorder"), Members: strings.Fields(h.Get("Reprise-Members")),
		From: h.Get("Reprise-From"), Clusters: strings.Fields(h.Get("Reprise-Clusters")), Recipient: h.Get("Reprise-Recipient"), For: person,
	}
}

// An addressed is an HTTP client that puts one envelope on every call.
type addressed struct {
	client *http.Client
	Envelope
}

func (a addressed) Do(request *http.Request) (*http.Response, error) {
	a.address(request.Header)
	return a.client.Do(request)
}

func (e *Envelope) address(h http.Header) {
	h.Set("Reprise-Fleet", e.Fleet)
	h.Set("Reprise-Cluster", e.Cluster)
	h.Set("Reprise-Recorder", e.Recorder)
	h.Set("Reprise-Members", strings.Join(e.Members, " "))
	h.Set("Reprise-From", e.From)
	h.Set("Reprise-Clusters", strings.Join(e.Clusters, " "))
	h.Set("Reprise-Recipient", e.Recipient)
	if e.For != "" {
		h.Set("Reprise-For", url.PathEscape(e.For))
	}
}
