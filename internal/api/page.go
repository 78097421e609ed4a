package api

import (
	"embed"
	"net/http"
	"net/url"
)

//go:embed page
var pageFiles embed.FS

// pagePolicy lets the page load nothing but its own files, and makes the browser refuse every DOM interface that
// parses a string as HTML, so that a lab's name cannot become markup even through a mistake in the scripts.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

func init() {
	// The files are constant. The page fetches all state with the token.
	registerPublicRoute("GET /{$}", newFileHandler("index.html"))
	entries, _ := pageFiles.ReadDir("page") // The directory is embedded.
	for _, entry := range entries {
		registerPublicRoute("GET /page/"+entry.Name(), newFileHandler(entry.Name()))
	}
}

func newFileHandler(name string) handlerFunc {
	return func(_ *Server, w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Content-Security-Policy", pagePolicy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		http.ServeFileFS(w, r, pageFiles, "page/"+name)
		return nil
	}
}

// FormatPageURL returns the link that opens the status page of the API at baseURL, logged in. The token is in the
// fragment, which a browser sends to no server or proxy.
func FormatPageURL(baseURL, token string) string {
	return baseURL + "/#" + url.Values{"token": {token}}.Encode()
}
