// Package remote calls the API of `reprise serve`, for a machine that has a token and none of the fleet's keys.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"reprise.dev/reprise/internal/team/access"
	"reprise.dev/reprise/internal/team/answer"
	"reprise.dev/reprise/internal/team/durable"
	"reprise.dev/reprise/internal/team/investigate"
)

// The variables of the environment that stand in for `reprise login`.
const (
	TokenVariable = "REPRISE_TOKEN"
	CAVariable    = "REPRISE_CA_FILE"
)

// A Login is what a user keeps for one server.
type Login struct {
	Token  string `json:"token"`
	CAFile string `json:"ca_file,omitempty"`
}

// A Client calls one server.
type Client struct {
	url   string
	token func() string
	http  *http.Client
}

// origin checks a server's URL, and returns its scheme and host. The address of any of its pages will do.
func origin(server string) (string, error) {
	u, err := url.Parse(server)
	if err != nil || !access.IsPrivate(u) {
		return "", fmt.Errorf("%q is not a server's URL: that begins with https://, or with http:// only for this machine", server)
	}
	return u.Scheme + "://" + strings.ToLower(u.Host), nil
}

// New returns a client with a login.
func New(server string, l Login) (*Client, error) {
	address, err := origin(server)
	if err != nil {
		return nil, err
	}
	client, err := access.Client(l.CAFile)
	if err != nil {
		return nil, err
	}
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // the token is for this server alone
	return &Client{url: address, token: func() string { return l.Token }, http: client}, nil
}

// Open returns a client with the login that the environment gives, or else the one that was saved for the server.
// That is read for each call, so a long session outlasts a token.
func Open(server string) (*Client, error) {
	address, err := origin(server)
	if err != nil {
		return nil, err
	}
	c, err := New(address, Login{CAFile: cmp.Or(os.Getenv(CAVariable), saved(address).CAFile)})
	if err == nil {
		c.token = func() string { return cmp.Or(os.Getenv(TokenVariable), saved(address).Token) }
	}
	return c, err
}

const loginsFolder = "logins"

func configFolder() (string, error) {
	dir, err := os.UserConfigDir()
	return filepath.Join(dir, "reprise"), err
}

// saved returns the zero Login if there is none. The server then says how to get one.
func saved(address string) (l Login) {
	if dir, err := configFolder(); err == nil {
		l, _ = durable.At[Login](vfs.Default, dir, loginsFolder).Get(url.QueryEscape(address))
	}
	return l
}

// Save keeps a login for the client's server, in a folder that only this user can enter.
func (c *Client) Save(l Login) error {
	dir, err := configFolder()
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return err
	}
	logins, err := durable.Open[Login](vfs.Default, dir, loginsFolder)
	if err != nil {
		return err
	}
	return logins.Put(url.QueryEscape(c.url), l)
}

// call returns the body of a response that has succeeded.
func (c *Client) call(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	if token := c.token(); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	said, _ := io.ReadAll(io.LimitReader(response.Body, 16<<10)) // the status tells without it
	if refusal := new(answer.Refusal); json.Unmarshal(said, refusal) == nil && refusal.Reason != "" {
		return nil, refusal
	}
	return nil, fmt.Errorf("%s answers %s: %.300s", c.url, response.Status, bytes.TrimSpace(said))
}

// Ask is an investigate.Asker.
func (c *Client) Ask(ctx context.Context, operation string, question json.RawMessage, m investigate.Manner) (*answer.Answer, error) {
	query := url.Values{"wait": {m.Wait.String()}, "results": {strconv.FormatBool(m.Results)}}
	body, err := c.call(ctx, http.MethodPost, "/api/"+operation+"?"+query.Encode(), question)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	a := new(answer.Answer)
	if err := json.NewDecoder(body).Decode(a); err != nil || len(a.Lines) == 0 || operation == "whoami" && a.Caller == nil {
		return nil, errors.Join(fmt.Errorf("%s does not answer as reprise serve does", c.url), err)
	}
	return a, nil
}

// Download writes the zip file of a pull's window.
func (c *Client) Download(ctx context.Context, id string, to io.Writer) error {
	body, err := c.call(ctx, http.MethodGet, investigate.DownloadPath+url.PathEscape(id), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(to, body)
	return err
}
