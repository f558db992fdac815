package probe

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// Ready returns nil if the proxy with that HTTP address is ready for clients.
func Ready(ctx context.Context, addr string) error {
	return get(ctx, "http://"+addr+"/readyz", func(io.Reader) error { return nil })
}

func get(ctx context.Context, url string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s says %s", url, response.Status)
	}
	return read(response.Body)
}
