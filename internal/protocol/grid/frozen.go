package grid

// FrameRollout holds an exchange between a gateway and any node: an apiv1.NodeRolloutMessage.
const FrameRollout FrameKind = 254

// CrossesFormats reports whether frames of this kind pass between builds of any formats. Their encodings are frozen.
func (k FrameKind) CrossesFormats() bool { return k >= 240 }
