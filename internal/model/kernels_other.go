//go:build !amd64 || purego

package model

func (k *groupKernel) sumGroup(data []byte, stride int) { k.sumGroupPortable(data, stride) }

func stepBlock(weights, momenta *[blockBytes]byte, levels *[levelBytes]byte, unit, rate, decay float32) {
	stepBlockPortable(weights, momenta, levels, unit, rate, decay)
}
