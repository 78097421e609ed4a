package blackbox

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// countStoringNodes returns the number of full nodes, other than author, that have data in a file.
func (n *network) countStoringNodes(author int, data []byte) (count int) {
	for _, lab := range slices.DeleteFunc(slices.Clone(n.fullLabs), func(lab int) bool { return lab == author }) {
		mustSucceed(n.t, filepath.WalkDir(n.getPath(lab, "data"), func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, data) {
				count++
				return fs.SkipAll
			}
			return nil
		}))
	}
	return count
}

// TestUpdatesAreSealedUntilTheRoundCloses searches the disks of the full nodes for the updates of a full and a light node.
func TestUpdatesAreSealedUntilTheRoundCloses(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	w, directory := newWorkload(t)
	n := startNetwork(w, directory, 4, 1, "stripes=1", "round_period=10m")
	genesis, keys := readGenesis(t, directory), readPrivateKeys(t, directory)
	publishUpdates := func(labs ...int) {
		for _, lab := range labs {
			w.waitUntil("status 202", func() bool {
				return w.sendRequest(updatePath, updateID{lab, 1, 0}).statusCode == http.StatusAccepted
			})
		}
	}
	sealKeys := map[int]hexBytes{}
	for _, lab := range []int{0, 4} {
		publishUpdates(lab)
		id := updateID{lab, 1, 0}
		sealKeys[lab] = genesis.deriveSealKey(1, keys[genesis.Members[lab].PublicKey])
		ciphertext := genesis.encryptPiece(id, sealKeys[lab], 0, id.generatePieces(1)[0])
		w.waitUntil("the ciphertext at 3 full nodes", func() bool { return n.countStoringNodes(lab, ciphertext) >= 3 })
	}
	time.Sleep(time.Second)
	for lab, sealKey := range sealKeys {
		plaintext := updateID{lab, 1, 0}.generatePieces(1)[0].encodePlaintext(len(genesis.Members))
		if n.countStoringNodes(lab, []byte(sealKey))+n.countStoringNodes(lab, plaintext[:64]) > 0 {
			t.Errorf("a full node stores the seal key or the plaintext of lab %d in the open round", lab)
		}
	}
	publishUpdates(1, 2, 3)
	for lab, sealKey := range sealKeys {
		w.waitUntil("the seal key at 2 full nodes", func() bool { return n.countStoringNodes(lab, []byte(sealKey)) >= 2 })
	}
}
