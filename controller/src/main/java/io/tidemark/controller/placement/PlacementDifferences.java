package io.tidemark.controller.placement;

import io.tidemark.api.proto.Assignment;
import io.tidemark.controller.proto.PlacementDifference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/** Encodes a new placement for the nodes' views. A move changes a few of several hundred assignments. */
public final class PlacementDifferences {
    private static final int NEW_ASSIGNMENT = -1;

    private PlacementDifferences() {}

    public static PlacementDifference computeDifference(List<Assignment> previous, List<Assignment> current) {
        Map<Assignment, Integer> previousIndexes = new HashMap<>();
        for (int index = 0; index < previous.size(); index++) {
            previousIndexes.put(previous.get(index), index);
        }
        PlacementDifference.Builder difference = PlacementDifference.newBuilder();
        for (Assignment assignment : current) {
            int index = previousIndexes.getOrDefault(assignment, NEW_ASSIGNMENT);
            difference.addPreviousIndexes(index);
            if (index == NEW_ASSIGNMENT) {
                difference.addNewAssignments(assignment);
            }
        }
        return difference.build();
    }

    public static List<Assignment> applyDifference(List<Assignment> previous, PlacementDifference difference) {
        Iterator<Assignment> newAssignments = difference.getNewAssignmentsList().iterator();
        List<Assignment> current = new ArrayList<>();
        for (int index : difference.getPreviousIndexesList()) {
            current.add(index == NEW_ASSIGNMENT ? newAssignments.next() : previous.get(index));
        }
        return List.copyOf(current);
    }
}
