package api

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// firefoxPreferences sends every request that is not for loopback to a proxy at the given port.
const firefoxPreferences = `
user_pref("network.dns.disabled", true);
user_pref("network.proxy.type", 1);
user_pref("network.proxy.failover_direct", false);
user_pref("network.proxy.allow_bypass", false);
user_pref("network.proxy.http", "127.0.0.1");
user_pref("network.proxy.http_port", %[1]d);
user_pref("network.proxy.ssl", "127.0.0.1");
user_pref("network.proxy.ssl_port", %[1]d);
`

type jsonObject = map[string]any

// firefox is a driver that uses the WebDriver BiDi protocol.
type firefox struct {
	t             *testing.T
	connection    *websocket.Conn
	tabID         string
	lastCommandID int
}

func startFirefox(t *testing.T) *firefox {
	path, profileDirectory := findBrowser(t, "firefox", false), t.TempDir()
	proxy := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(proxy.Close)
	preferences := fmt.Appendf(nil, firefoxPreferences, proxy.Listener.Addr().(*net.TCPAddr).Port)
	requireNoError(t, os.WriteFile(filepath.Join(profileDirectory, "user.js"), preferences, 0o600))
	command := exec.Command(path, "--headless", "--no-remote", "--profile", profileDirectory, "--remote-debugging-port", "0")
	command.Env, command.SysProcAttr = append(os.Environ(), "HOME="+profileDirectory), &syscall.SysProcAttr{Setpgid: true}
	requireNoError(t, command.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		_ = command.Wait()
	})

	connection, _, err := websocket.Dial(t.Context(), fmt.Sprintf("ws://127.0.0.1:%d/session", waitForFirefoxPort(t, profileDirectory)), nil)
	requireNoError(t, err)
	t.Cleanup(func() { connection.CloseNow() })
	connection.SetReadLimit(-1)
	f := &firefox{t: t, connection: connection}
	f.sendCommand("session.new", jsonObject{"capabilities": jsonObject{}})
	f.tabID = f.sendCommand("browsingContext.create", jsonObject{"type": "tab"}).Context
	return f
}

func waitForFirefoxPort(t *testing.T, profileDirectory string) int {
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		var server struct {
			Port int `json:"ws_port"`
		}
		if content, _ := os.ReadFile(filepath.Join(profileDirectory, "WebDriverBiDiServer.json")); json.Unmarshal(content, &server) == nil {
			return server.Port
		}
	}
	t.Fatal("Firefox opened no debugging port")
	return 0
}

// commandResult is the union of the results that the driver reads.
type commandResult struct {
	Context          string
	Data             []byte
	Result           struct{ Value string }
	ExceptionDetails *struct{ Text string }
}

func (f *firefox) sendCommand(method string, parameters jsonObject) commandResult {
	f.t.Helper()
	f.lastCommandID++
	requireNoError(f.t, wsjson.Write(f.t.Context(), f.connection, jsonObject{"id": f.lastCommandID, "method": method, "params": parameters}))
	var reply struct {
		Error, Message string
		Result         commandResult
	}
	requireNoError(f.t, wsjson.Read(f.t.Context(), f.connection, &reply))
	if reply.Error != "" {
		f.t.Fatalf("%s: %s: %s", method, reply.Error, reply.Message)
	}
	return reply.Result
}

func (f *firefox) navigate(url string) {
	f.sendCommand("browsingContext.navigate", jsonObject{"context": f.tabID, "url": url, "wait": "complete"})
}

func (f *firefox) setViewport(width, height int) {
	f.sendCommand("browsingContext.setViewport", jsonObject{"context": f.tabID, "viewport": jsonObject{"width": width, "height": height}})
}

func (f *firefox) evaluate(expression string) (string, error) {
	parameters := jsonObject{"target": jsonObject{"context": f.tabID}, "expression": expression, "awaitPromise": false}
	result := f.sendCommand("script.evaluate", parameters)
	if result.ExceptionDetails != nil {
		return "", fmt.Errorf("exception: %s", result.ExceptionDetails.Text)
	}
	return result.Result.Value, nil
}

func (f *firefox) performActions(device string, actions ...jsonObject) {
	sources := []jsonObject{{"type": device, "id": device, "actions": actions}}
	f.sendCommand("input.performActions", jsonObject{"context": f.tabID, "actions": sources})
}

func (f *firefox) pressKeys(keys string) {
	for _, key := range keys {
		f.performActions("key", jsonObject{"type": "keyDown", "value": string(key)}, jsonObject{"type": "keyUp", "value": string(key)})
	}
}

func (f *firefox) clickAt(x, y int) {
	f.performActions("pointer", jsonObject{"type": "pointerMove", "x": x, "y": y},
		jsonObject{"type": "pointerDown", "button": 0}, jsonObject{"type": "pointerUp", "button": 0})
}

func (f *firefox) captureScreenshot() []byte {
	return f.sendCommand("browsingContext.captureScreenshot", jsonObject{"context": f.tabID, "origin": "document"}).Data
}
