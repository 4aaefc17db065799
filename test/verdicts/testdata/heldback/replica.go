package main

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A read that overtakes replication: an order violation between two messages in TaxDC's terms. A new page is rendered from a replica
// that does not have it yet. The only trace is a 404 in an access log. The fix then asks the primary.

const replicationLag = 40 * time.Millisecond

func wiki() {
	primary := dial("primary")
	handle("/drafts/{page}/publish", func(r *http.Request) (string, error) {
		if _, err := primary.call(r.Context(), "/wiki.Pages/Put", r.PathValue("page")); err != nil {
			return "", err
		}
		if r.FormValue("images") != "" {
			time.Sleep(130 * time.Millisecond) // resizing
		}
		return post(r.Context(), "proxy", "/pages/"+r.PathValue("page"))
	})
}

type pages struct{ sync.Map }

func (p *pages) get(_ context.Context, page string) (string, error) {
	if _, ok := p.Load(page); !ok {
		return "", status.Error(codes.NotFound, "no such page")
	}
	return "the text of " + page, nil
}

func primary() {
	var stored pages
	shipped := make(chan string, 1024)
	serveGRPC("wiki.Pages", methods{"Get": stored.get, "Put": func(_ context.Context, page string) (string, error) {
		stored.Store(page, true)
		time.AfterFunc(replicationLag, func() { shipped <- page })
		return "", nil
	}}, grpc.StreamDesc{StreamName: "Follow", ServerStreams: true, Handler: func(_ any, s grpc.ServerStream) error {
		err := s.RecvMsg(new(wrapperspb.StringValue))
		for err == nil {
			err = s.SendMsg(wrapperspb.String(<-shipped))
		}
		return err
	}})
}

func replica() {
	var stored pages
	stream := must(dial("primary").NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true}, "/wiki.Pages/Follow"))
	must(0, stream.SendMsg(wrapperspb.String("replica")))
	go func() {
		for {
			var page wrapperspb.StringValue
			must(0, stream.RecvMsg(&page))
			stored.Store(page.Value, true)
		}
	}()
	serveGRPC("wiki.Pages", methods{"Get": stored.get})
}

func renderer() {
	primary, replica := dial("primary"), dial("replica")
	http.HandleFunc("/pages/{page}", func(w http.ResponseWriter, r *http.Request) {
		text, err := replica.call(r.Context(), "/wiki.Pages/Get", r.PathValue("page"))
		if fixed() && status.Code(err) == codes.NotFound {
			text, err = primary.call(r.Context(), "/wiki.Pages/Get", r.PathValue("page"))
		}
		code := http.StatusOK
		if status.Code(err) == codes.NotFound {
			code = http.StatusNotFound
		} else if err != nil {
			code = http.StatusBadGateway
		}
		w.WriteHeader(code)
		fmt.Fprint(w, text)
		fmt.Printf("%s - - [%s] \"%s %s %s\" %d %d\n", r.RemoteAddr, time.Now().Format("02/Jan/2006:15:04:05 -0700"), r.Method, r.URL, r.Proto, code, len(text))
	})
}
