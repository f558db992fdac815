package prepared

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"os"
	"slices"
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/scratch"
)

const blockSize = 256 << 10

// cellar keeps texts in the blocks of one file, which it has only while it keeps any. They hold clients' rows, so each has a key that stays in memory.
type cellar struct {
	mu     sync.Mutex
	file   *os.File
	blocks int64   // that the file has
	free   []int64 // of those
}

// stored is a text in the cellar.
type stored struct {
	file   *os.File
	blocks []int64
	size   int
	key    [32]byte
}

func (t *stored) stream() cipher.Stream {
	block, _ := aes.NewCipher(t.key[:]) // the size is right
	return cipher.NewCTR(block, make([]byte, aes.BlockSize))
}

// write returns nil if there is no room, or the disk fails.
func (c *cellar) write(folder string, text []byte) *stored {
	t := c.reserve(folder, len(text))
	if t == nil {
		return nil
	}
	rand.Read(t.key[:])
	stream, buffer := t.stream(), make([]byte, blockSize)
	for i, block := range t.blocks {
		part := text[i*blockSize : min(len(text), (i+1)*blockSize)]
		stream.XORKeyStream(buffer, part)
		if _, err := t.file.WriteAt(buffer[:len(part)], block*blockSize); err != nil {
			c.release(t)
			return nil
		}
	}
	return t
}

func (c *cellar) reserve(folder string, size int) *stored {
	c.mu.Lock()
	defer c.mu.Unlock()
	needed := (size + blockSize - 1) / blockSize
	if more := int64(needed - len(c.free)); more > 0 {
		err := scratch.Room(folder, c.blocks*blockSize, more*blockSize)
		if err == nil && c.file == nil {
			c.file, err = scratch.Create(folder)
		}
		if err != nil {
			return nil
		}
		for range more {
			c.free, c.blocks = append(c.free, c.blocks), c.blocks+1
		}
	}
	left := len(c.free) - needed
	t := &stored{file: c.file, blocks: slices.Clone(c.free[left:]), size: size}
	c.free = c.free[:left]
	return t
}

// read returns nil if the disk fails.
func (t *stored) read() []byte {
	text := make([]byte, t.size)
	for i, block := range t.blocks {
		if _, err := t.file.ReadAt(text[i*blockSize:min(t.size, (i+1)*blockSize)], block*blockSize); err != nil {
			return nil
		}
	}
	t.stream().XORKeyStream(text, text)
	return text
}

func (c *cellar) release(t *stored) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.free = append(c.free, t.blocks...); int64(len(c.free)) == c.blocks {
		go c.file.Close()
		c.file, c.blocks, c.free = nil, 0, nil
	}
}
